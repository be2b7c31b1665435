# `export` replaced another run's export in silence

Severity: lost work. Status: fixed.

**How it showed.** A run was exported and deleted, and a second one was fine-tuned from that export. Exporting the second to the same folder destroyed the first's weights, and with them the second's initial weights.

**Found by.** An independent tester of the operator's tools.

**Cause.** Any file that `export` had written counted as an earlier export.

**Fix.** Its step and hash must be in this run's history. A second tester found that retracted steps must count too.

**Test.** `tests/checkpoint/test_edited_resume.py::test_an_export_replaces_an_earlier_one_only_of_its_own_run` and `tests/checkpoint/test_edited_resume.py::test_an_export_of_a_step_that_was_retracted_is_replaced`.

**Cost.** To reuse a folder for another run, empty it first. An export reads the history back to the earlier export's step.
