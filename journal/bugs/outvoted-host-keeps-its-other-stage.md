# A host that is caught with a wrong update keeps the same step's update of another stage

Severity: wrong answer. Status: fixed.

**How it showed.** All four workers of a host get one update wrong. One is outvoted by two other hosts. The other three are a stage of their own, whose update is kept.

**Found by.** An independent tester of this fix: [two hosts must compute a disputed result](side-of-a-tie-alone-before-the-tie.md).

**Cause.** Only a side's own worker was held to account.

**Fix.** In a disputed step, results that only a side's machine has computed are dropped, unless that machine now gets the disputed result right. The next layout avoids such stages.
A run on one machine is unchanged. If no other host has a say at all, [nothing is noticed](group-on-one-host-shares-a-mistake.md).

**Test.** `tests/simulation/test_disputes.py::test_an_outvoted_host_keeps_no_update_of_that_step_in_another_stage`.

**Cost.** A restore, even if only the outvoted worker was wrong.
