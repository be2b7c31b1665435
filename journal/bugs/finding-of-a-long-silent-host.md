# A spot check that fails on a host that was long silent may find no checkpoint to go back to

Severity: lost work. Status: open.

Fixed for a silence of up to an hour, and for any silence with `--keep-saves 4` or more. The status is that of the rest.

**How it showed.** A faulty host freezes with an open check, and wakes over an hour later. Or all the other hosts are killed before they have saved without it, and start again. The run stops, and advises `--from-save 0`.

**Found by.** Its author, while fixing [a late finding](late-finding-has-no-checkpoint.md).

**Cause.** A silent host cannot be told from a dead one. And a run that had lost all its workers knew nothing of its earlier hosts.

**Fix.** The hosts that are waited for are in the store ([the earlier fix](late-finding-has-no-checkpoint.md)). A run that starts again without having been stopped now also waits for the hosts of the last layout in `status.json`,
as for any host that it loses.
With more than three checkpoints, one is kept for good once the hour is over: the one from before the first such host's checks, which serves all later ones too. `reserve.json` names it.

**What remains.** The hour, with the default of three checkpoints, for which the store's room is promised. The lost host's checkpoint must be kept for ever, as a dead host never answers. Of three checkpoints, one is the newest, and it takes two to
always have one that is just over 100 steps old. So every later finding would go back to the run's first lost host, which loses more work, and far more often. The finding itself is not lost, and no checkpoint is deleted
for it: to keep the newer ones at your own risk, delete `in-doubt*.json`.

**Left to try.** This weighs one cost against another, and does not rule out a fix. The fourth checkpoint could be kept by default, for as long as the store has room for it.

**Test.** `tests/checkpoint/test_in_doubt.py::test_so_it_is_if_all_the_other_hosts_were_killed_before_they_missed_it`, `tests/checkpoint/test_in_doubt.py::test_a_fourth_checkpoint_is_kept_for_the_hosts_that_were_silent_for_over_an_hour`.
`tests/checkpoint/test_in_doubt.py::test_a_checkpoint_is_left_for_the_finding_of_a_host_that_was_silent_for_over_an_hour` is expected to fail.

**Cost.** For an hour after all hosts were killed, the two older checkpoints are not renewed, as after the loss of one host. With `--keep-saves 4` or more, a run that has lost a host keeps one recent checkpoint fewer.
