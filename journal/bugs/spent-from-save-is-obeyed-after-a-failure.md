# A spent `--from-save` was obeyed again after a later resume had failed

Severity: lost work. Status: fixed.

**How it showed.** Step 111 was saved after going back to 20. A resume failed on a missing shard, and the next went back to 20.

**Found by.** An independent tester of the core.

**Cause.** Any failure before a first layout reinstated the set-aside checkpoints, and marked the flag as unspent.

**Fix.** Once a timeline has saved, its flag stays spent, and only a refusal reinstates.

**Cost.** None.

**Test.** `tests/checkpoint/test_what_survives.py`.
