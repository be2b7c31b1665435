# A fork took a damaged record of a `Mixture` for none

Severity: wrong answer. Status: fixed.

**How it showed.** `verify` exited 0. A fork repeated examples, and its note blamed an earlier version.

**Found by.** An independent tester of the operator's tools.

**Cause.** Damage was read as absence, and `verify` did not read the file.

**Fix.** Both name a damaged record, and a missing one if a version that writes it has launched the run.

**Cost.** None.

**Test.** `tests/data/test_sources_of_forks.py::test_no_fork_guesses_at_a_damaged_record_of_a_mixture`
