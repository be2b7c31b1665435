# Going back deleted checkpoints that were kept for good

Severity: lost work. Status: fixed.

**How it showed.** A run had `--keep-every 10`, and later 0 or 25. After `--from-save 10` it finished again, and steps 20, 30 and 40 were gone.

**Found by.** An independent tester of the core.

**Cause.** A save dropped every set-aside checkpoint up to its step. Four places in the ledger dropped checkpoints, and only pruning looked for permanent ones.

**Fix.** Only `give_up` in `checkpoint/ledger/state.py` takes a checkpoint out. A permanent one that the run passes counts again, and a new save of its step is permanent too. See [the design](../what-may-be-deleted.md).

**Cost.** None but the room of those checkpoints.

**Test.** `tests/checkpoint/test_what_survives.py`, `tests/checkpoint/test_advice.py::test_going_back_from_a_damaged_checkpoint_loses_no_other`.
