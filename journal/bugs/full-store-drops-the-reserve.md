# A store that was full for 10 s cost the checkpoint that is kept for silent hosts

Severity: lost work. Status: fixed.

**How it showed.** A later finding of such a host then left only step 0, although the store had long had room again.

**Found by.** An independent review of the journal.

**Cause.** A full store made the run keep three checkpoints, and with three it kept no reserve.

**Fix.** The run gives up the checkpoint before the newest, which comes back by itself. The reserve goes only if the store is full again in the hour after that, and so is too small for five.

Three places cannot hold the reserve for good if checkpoints are less than 100 steps apart. One is the newest. With the reserve in the second, the third either stays, and ages without bound, or is replaced by the checkpoint before the newest, which is still in doubt.
Until that is 100 steps old, an ordinary finding would go back to the reserve. So one kind of finding must lose an unbounded number of steps, and we chose the far rarer one.

Likewise, four places cannot bound the loss for a lost host's finding while hosts are lost all the time. Some check is then always open, so its safe checkpoint needs a successor that waits for an hour. The newest, the one before it and the reserve make five.
Version 0.2 had that bound with three because it kept neither of the last two: a damaged newest checkpoint cost an hour, and a silent host's finding the whole run. With four, such a finding goes back to the reserve at worst.

So by default a run keeps a fifth checkpoint while it has a reserve and a lost host's check is open. It gives that one up at the store's first refusal.
Five at all times would have filled every store that has the documented room for five, at every checkpoint.

**Cost.** For that hour the safe checkpoint is not renewed, so a finding or a damaged newest checkpoint costs up to an hour more.

**Test.** `tests/checkpoint/test_retention.py::test_it_gives_up_the_reserve_only_if_it_is_full_again_after_the_hour`, `tests/checkpoint/test_retention.py::test_with_one_place_fewer_they_move_on_and_every_lost_host_has_a_safe_one`, `tests/checkpoint/test_retention.py::test_a_fifth_is_kept_beside_the_reserve_while_hosts_are_lost_until_the_store_lacks_room`
