# `verify` passed a run whose older checkpoint had been deleted with its folder

Severity: wrong answer. Status: fixed.

**How it showed.** An independent audit deleted the folder of the oldest of three checkpoints. `verify` exited 0, where fae5830 exits 1.

**Cause.** So that a late write displaces no checkpoint, a receipt alone had stopped counting as one. `verify` checks only those that count.

**Fix.** `verify` also reports a receipt whose checkpoint is gone (`catalog.vanished_steps`).

**Test.** The case that deletes the oldest folder in `TAMPERING`, in `tests/observe/test_verify.py`.

**Cost.** As in fae5830, a receipt that arrives after its checkpoint was pruned is reported too, until the next clean-up deletes it.
