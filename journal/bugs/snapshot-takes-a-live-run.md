# `--forget-run` on a snapshot of a live run threw that run out

Severity: lost work. Status: fixed.

**How it showed.** A host had a snapshot from the present coordinator's term at the run's path, and was given the `--forget-run` that its refusal named. It began a timeline at the snapshot's checkpoint.
The live hosts dropped their steps, and their directory was then called a copy. With [the pulse](fresh-copy-of-a-live-run.md), it still happened if the coordinator was paused for 4.5 s while that host waited.

**Found by.** An independent tester of the operator's tools. An independent tester of the pulse found the variant with a pause.

**Cause.** At the coordinator's own path, a store that had its log was not compared with etcd's entry, except by the check that the flag turns off. And a waiting host took the first gap in the pulse for a pass.

**Fix.** While the run has a coordinator, a host waits if it lacks the checkpoint or the steps that etcd knows of, whatever its flags (`agent/copies.py`).
A host that was left behind stays so until its own status changes, or that coordinator's claim ends. It then waits up to 5 s for an election.

[Launches](../launches.md) have since replaced that code.

**Test.** `tests/agent/test_launch_search.py::test_a_copy_that_lacks_nothing_is_kept_out` and `tests/agent/test_launch_search.py::test_a_copy_whose_original_has_no_coordinator_takes_nothing_from_it`.

**Cost.** A backup that is resumed under a dead or frozen coordinator waits for that claim to expire, and 5 s more.
