# The ledger and the notes took floats that are not finite

Severity: crash or hang. Status: fixed.

**How it showed.** Only in a test: an entry with an infinite time was written, and no process could read the ledger afterwards. No run is known to have made one.

**Found by.** Looking for other writers with the mistake that had crashed hosts through etcd.

**Cause.** JSON has no such floats, and the encoder writes `null` for them.

**Fix.** The ledger, the open checks and the hosts' notes use `strict_json`, so the writer fails and the store stays sound. The simulation already ran the real ledger, history and manifests. It now also encodes and decodes each coordinator's status and open checks.

**Cost.** None measured. The format is unchanged, and each of these records is checked as it is written.

**Test.** `tests/checkpoint/test_finite_records.py`
