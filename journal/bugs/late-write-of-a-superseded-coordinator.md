# A superseded coordinator's late write could fail `verify`

Severity: wrong answer. Status: fixed.

**How it showed.** A coordinator that freezes between its check of the ledger and a write of its log makes that write when it wakes. If the run had since been resumed with other rates for those steps, `verify` failed, and a resume that computed them again was refused. No checkpoint was touched.

**Found by.** The design of [the ledger](../ledger.md).

**Cause.** Readers could not tell which lines of a log were written after its launch had ended.

**Fix.** They need not: a late line is right unless its step has been given other inputs. A launch that changes the rates or batch sizes of steps to come now says so in its entry of the ledger, with the first such step.
Readers leave out what earlier coordinators and workers have recorded from that step on. No history had reached it, so no sound step is hidden, and the state grows only with such launches.

**Cost.** A launch reads three more records. Stored runs that were resumed so before have no such entry.

**Test.** `tests/observe/test_verdicts.py::test_a_late_write_of_a_superseded_coordinator_does_not_count`
