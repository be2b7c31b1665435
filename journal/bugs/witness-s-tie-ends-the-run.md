# A tie with a witness ends a run that used to pause

Severity: crash or hang. Status: fixed.

**How it showed.** Three machines trained in two stages. One made wrong updates, and its replica died. The other two then witnessed each other, tied four times, and the run exited 1.

**Found by.** An independent reader of the changed tests.

**Cause.** Only a dispute with one party left was put down to the loss of a host. Without witnesses, the two had no stage in common, and so paused.

**Fix.** Two machines get three attempts, and then pause, if a third was lost in the dispute or one of them has been barred. A third machine or a restarted host ends the pause.
Two machines that never had a third still end the run, since the job is then as likely to be at fault.

**Test.** `tests/simulation/test_disputes.py::test_two_machines_that_keep_differing_pause_if_they_have_lost_the_third`, `tests/simulation/test_bad_hosts.py::test_the_run_pauses_rather_than_let_the_last_side_of_a_tie_decide_it`
