# A start deleted a whole checkpoint that neither the ledger nor the history named

Severity: lost work. Status: fixed.

**How it showed.** A run was killed just after it had reported a checkpoint, before the history had that line. The ledger's last entry and its snapshot were lost. The next start resumed from an older step, and deleted the newer one.

**Found by.** The author of the check for lost entries.

**Cause.** The store then looks as if the coordinator had died between the manifest and the entry.

**Fix.** A manifest is written only for a whole and agreed state, so completing its commit is right in both cases. A host does that before it launches. The history must have that step with the same hash, since the host has compared its rates and data only with the history. It is written before the manifest, so it lacks the step only if it was lost too: see [the proofs](../what-remains.md#proofs).

**Cost.** One more listing of `saves/` for the host that launches.

**Test.** `tests/checkpoint/test_unreported.py`
