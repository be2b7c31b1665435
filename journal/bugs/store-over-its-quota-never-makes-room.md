# A store that was over its quota never got room again

Severity: hang. Status: fixed.

**How it showed.** The last shard that a bucket took put it over its quota. The run warned that it would keep three checkpoints, deleted none, and never finished.

**Found by.** An independent tester of the stores.

**Cause.** A delete needs an entry in the ledger first, and the store refused that too.

**Fix.** The ledger's snapshot is deleted, which is enough on a disk. If the store still refuses the entry, and names a quota, the files of one checkpoint that the entry prunes go first. The entry is tried again after each. A reserve file would not do, since any number of writers may cross the quota together. Nor would deleting the unfinished attempt, which a successor may be committing. A first version did the same on a full disk, and an independent tester showed that one which stays full then fails `verify`.

**Test.** `tests/checkpoint/test_full_stores.py::test_a_store_that_refuses_even_the_entry_gets_room_first`.

**Cost.** Until the entry is taken, `verify` finds that old checkpoint damaged. If the quota stays exceeded until the run stops, that lasts until the checkpoint is pruned.
