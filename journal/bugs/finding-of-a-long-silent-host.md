# A spot check that fails on a host that was long silent may find no checkpoint to go back to

Severity: lost work. Status: open.

**How it showed.** A faulty host freezes with an open check, and wakes over an hour later. Or all the other hosts are killed before they have saved without it, and start again. The run stops, and advises `--from-save 0`.

**Cause.** A silent host cannot be told from a dead one. Three checkpoints cannot cover every host that was ever lost, and keeping the oldest for ever would send each finding back to the run's first failure.

**Fix.** The hosts that are waited for are now in the store, so an ordinary restart no longer forgets them ([the earlier fix](late-finding-has-no-checkpoint.md)). The hour cannot be removed in bounded room.
The second case would need every restart to wait for all earlier hosts, which would make each finding in the next hour go back to that restart. To keep the newer checkpoints at your own risk, delete `in-doubt*.json`.

**Test.** `tests/checkpoint/test_in_doubt.py::test_a_checkpoint_is_left_for_the_finding_of_a_host_that_was_silent`, expected to fail.

**Cost.** None.
