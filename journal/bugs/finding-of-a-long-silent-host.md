# A spot check that fails on a host that was long silent may find no checkpoint to go back to

Severity: lost work. Status: fixed.

**How it showed.** A faulty host freezes with an open check, and wakes over an hour later. Or all the other hosts are killed before they have saved without it, and start again. The run stops, and advises `--from-save 0`.

**Found by.** Its author, while fixing [a late finding](late-finding-has-no-checkpoint.md).

**Cause.** A silent host cannot be told from a dead one, so its checkpoint must be kept for ever. Three checkpoints leave no place for that: one is the newest, and it takes two to always have one that is just over 100 steps old.

**Fix.** Four checkpoints are kept by default. Once a lost host has been silent for an hour, the checkpoint from before its checks is kept for good, and serves all hosts that are lost later too (`checkpoint/retention.py`).
A run that starts again without having been stopped also waits for the hosts of the last layout in `status.json`, as for any host that it loses.

**Cost.** Room for five checkpoints. The safe checkpoint of such a finding is as old as the run's first lost host. `--keep-saves 3` gives it up.

**Test.** `tests/checkpoint/test_retention.py::test_a_checkpoint_is_left_for_the_finding_of_a_host_that_was_silent_for_over_an_hour`, `tests/checkpoint/test_in_doubt.py::test_so_it_is_if_all_the_other_hosts_were_killed_before_they_missed_it`, `tests/checkpoint/test_in_doubt.py::test_a_fourth_checkpoint_is_kept_for_the_hosts_that_were_silent_for_over_an_hour`.
