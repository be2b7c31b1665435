# A changed digit in the history blocked a resume

Severity: wrong answer. Status: fixed.

**How it showed.** One bit of a recorded loss was flipped. The resume and `replay` blamed an edit or a machine, and advised `--retract`.

**Found by.** An independent tester of the operator's tools.

**Cause.** Only `verify` and `history` looked at a line's checksum.

**Fix.** Every reader takes such a line for damage. A resume warns and goes on without it, and `replay` names the file.

**Cost.** A hash for each line that is read. The dashboard and the trackers stop at that file, as at any damaged one.

**Test.** `tests/observe/test_verdicts.py::test_a_changed_digit_in_the_history_binds_no_resume_and_no_replay`
