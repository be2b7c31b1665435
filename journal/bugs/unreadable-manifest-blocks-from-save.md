# --from-save waited for ever if reading a newer manifest gave an I/O error

Severity: crash or hang. Status: fixed.

**How it showed.** With a bad sector in the newest manifest, the run only warned that restores were delayed.

**Cause.** Setting a checkpoint aside read its manifest, and took the error for a store that is away.

**Fix.** An abandoned manifest that fails three reads, while the store answers others, is dropped.

**Test.** `tests/checkpoint/test_timelines.py::test_a_manifest_that_cannot_be_read_does_not_prevent_going_back`

**Cost.** That checkpoint is not set aside.
