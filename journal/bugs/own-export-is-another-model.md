# A fork took its parent's own export for another model

Severity: broken promise. Status: fixed.

**How it showed.** A `CausalLM` from a configuration was forked with one from its export. That exited 2: "`rotary_emb` has other code or settings".

**Found by.** An independent tester.

**Cause.** A configuration from a file has one more attribute, and its keys in another order.

**Fix.** A module with a configuration has a second hash, by that one's values, and either may agree. A stored parent gets it at its next start.

**Cost.** One more hash for such modules in the preflight.

**Test.** `tests/forks/test_own_export.py`
