# The first resume of a run of 0.2 accepted a wrong argument, or refused the right job

Severity: wrong answer. Status: fixed.

**How it showed.** One changed `--set` passed if `--set steps` changed too, and a host with `--workers 0` replaced the recorded arguments. The right job was refused in three cases: `x=True` for a run begun with `x=false`,
an argument that sets only later rates, and the unedited job after an edited one had been refused at a recomputed step.

**Found by.** An independent tester of the operator's tools.

**Cause.** `--set steps` was left out of the comparison, so the other argument was taken for what had moved `steps`. Values were compared as typed. The record and the first pin were written before anything had borne them out.

**Fix.** `steps` counts as the one number that may move. Values are compared by what they meant to each version, and only if they can reach a step. The arguments stay in the record until the code is pinned.
That first pin is void if the run then fails within the steps that the older version had recorded.

**Test.** `tests/checkpoint/test_older_arguments.py`

**Cost.** None.
