# A forgotten host of 0.3.0 took an upgraded run, which then lost permanent checkpoints

Severity: lost work. Status: fixed.

**How it showed.** The old host rewrote the snapshot without the fields that it did not know. A retraction that had been taken back then counted for good, and the next save deleted steps 40 to 100.

**Found by.** An independent tester of the operator's tools.

**Cause.** Version 0.3.0 ignores unknown fields, the entry's `version` among them.

**Fix.** Every entry and snapshot begins with two fields that it knows, with values that it cannot decode. It then exits 2 and asks for an upgrade. A new format in `run.json` would not have stopped a host that is already running.

**Cost.** There is no way back to 0.3.0 after the first start. Each file has one key twice.

**Test.** `tests/checkpoint/test_advice.py::test_version_0_3_0_can_decode_no_file_of_the_ledger`. The real 0.3.0 was tried once too.
