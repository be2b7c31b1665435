# A superseded coordinator's late write can fail `verify`

Severity: wrong answer. Status: open.

**How it showed.** A coordinator that freezes between its check of the ledger and a write of its log makes that write when it wakes. If the run has since been resumed with other rates for those steps, `verify` fails, and a resume that computes them again is refused. No checkpoint is touched.

**Found by.** The design of [the ledger](../ledger.md).

**Cause.** Readers cannot tell which lines of a log were written after its launch had ended.

**Fix.** None yet. The journal of the ledger says why recording each log's end was rejected.

**Cost.** None.

**Test.** `tests/observe/test_verdicts.py::test_a_late_write_of_a_superseded_coordinator_does_not_count`, which is expected to fail.
