# A host of 0.2 that woke within a clean-up pruned the converted run

Severity: lost work. Status: fixed.

**How it showed.** It froze as a clean-up began, and woke after the upgrade. It deleted seven of eight permanent checkpoints.

**Found by.** An independent tester of the operator's tools.

**Cause.** That version looks for the finding that should stop it only once, before it lists the checkpoints.

**Fix.** It gets a barrier and hidden manifests, as 0.1 does (`checkpoint/ledger/older_hosts.py`). A run that 0.3.0 has converted already gets neither.

**Cost.** An empty file in `saves/`, and a copy of each manifest.

**Test.** `tests/checkpoint/test_older_formats.py::test_a_coordinator_of_format_2_that_wakes_within_a_clean_up_deletes_no_checkpoint`.
