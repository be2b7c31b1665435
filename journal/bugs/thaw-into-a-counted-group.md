# A backbone that was thawed into another group trained unlike the plain loop

Severity: wrong answer. Status: fixed.

**How it showed.** A hook thawed a backbone at step 100, and moved it to the head's group or copied that group's count. The run exited 0 with a loss of 3.11, and the plain loop had 3.60.

**Found by.** An independent tester of [the fix](frozen-group-stops-the-run.md). No release had this bug.

**Cause.** An idle step was excused by the group that a parameter had at the start.

**Fix.** That fix was undone, so the run stops at the thaw again.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** The sound job of that fix is stopped too.
