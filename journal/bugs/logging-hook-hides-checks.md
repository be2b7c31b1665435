# A hook that reports a metric switches off two checks of the run

Severity: wrong answer. Status: fixed.

**How it showed.** A hook sent a UDP packet, or renamed a file. A backbone that the job added at update 200 was then never trained, and a group's count fell behind unnoticed, with exit 0.

**Found by.** An independent tester of jobs and connectors.

**Cause.** Such a hook fails in the confined trials. A trial that failed was taken to mean that the run had nothing to watch for.

**Fix.** If that trial fails, the run watches for new groups. The trial of idle steps uses no false count, so it is no longer confined.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** One more process in the preflight, for an optimizer of the user's. A job with such a hook and a layer in no group is stopped if it adds a group that is empty for some layer.
