# `verify` passed a damaged log of pins

Severity: wrong answer. Status: fixed.

**How it showed.** After one flipped digit, `verify` exited 0, and the resume blamed a sound data file. A flipped digit in the evidence was blamed on a worker.

**Found by.** An independent tester of the operator's tools.

**Cause.** Only the history's results had checksums.

**Fix.** The lines of pins and of evidence have them too, and one function checks them.

**Cost.** 17 bytes a line. Stored lines have none.

**Test.** `tests/data/test_pinned_runs.py::test_a_changed_digit_in_a_log_of_pins_is_damage_and_no_edit_of_the_data`
