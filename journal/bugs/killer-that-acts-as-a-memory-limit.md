# A killer that strikes only within one call is taken for a memory limit

Severity: broken promise. Status: cannot be fixed.

**How it showed.** Eight attempts at one step end in SIGKILL in the same call, and no worker is killed while the workers wait. The run ends with status 1 and blames the job, which is sound.

**Found by.** An independent tester of [the fix that added the wait](storm-in-one-call-fails-the-job.md).

**Cause.** A process cannot see who sent it a SIGKILL.

**Fix.** None is possible. A limit that a container or a scheduler enforces gives the very same signals at the very same times. That job must end in an error, or it [is retried for ever](killed-call-is-retried-for-ever.md). So any rule errs for one of the two, and the limit is by far the commoner.
An independent reader has checked this argument.

To pause with the message, and retry ever less often, would only move the bug. A job that lacks memory is promised status 1, on which a scheduler frees its machines, and three tests on real processes in `tests/agent/test_loops.py` demand that after the very same kills. Any rule that ends such a job after N kills also ends a sound one after N.

**Test.** `tests/agent/test_loops.py::test_kills_from_outside_do_not_fail_the_job_even_if_they_spare_every_waiting_worker` is expected to fail.

**Cost.** The same command resumes the run from its last checkpoint.
