# Two passing ties pause a run in which every host is alive and sound

Severity: crash or hang. Status: fixed.

**How it showed.** Hosts with three workers and with one train in two stages, and tie twice. The larger host then computes the disputed step alone, which cannot count, and the run pauses for good.

**Found by.** An independent tester of this fix: [two hosts must compute a disputed result](side-of-a-tie-alone-before-the-tie.md). That fix had caused it.

**Cause.** Both sides were left out. The quiesce before the disputed step did not ask workers outside the layout, so the new layout could not pair the two hosts again.

**Fix.** That quiesce calls them in, if the layout in force would not settle the dispute.

**Test.** `tests/simulation/test_disputes.py::test_the_only_two_hosts_are_paired_again_after_two_ties`.

**Cost.** None.
