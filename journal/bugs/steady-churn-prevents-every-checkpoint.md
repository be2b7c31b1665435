# A run that loses hosts more often than a checkpoint takes never saves, and never warns

Severity: lost work. Status: fixed.

**How it showed.** One of six hosts was replaced every 15 s, and a checkpoint took 25 s. The run trained on for two minutes with no checkpoint and no warning.

**Found by.** An independent audit.

**Cause.** Only its writer had a share of the step's state, so a lost writer ended the whole attempt. The warning counted from the start of each attempt.

**Fix.** A checkpoint [outlives its writers and its coordinator](../checkpoints-under-churn.md). The warning counts from when a checkpoint fell due, also across a failover.

**Test.** `tests/simulation/test_churn.py`, `tests/checkpoint/test_held_shards.py`.
