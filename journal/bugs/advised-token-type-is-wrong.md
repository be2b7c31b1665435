# The type that a refusal advised for a file of int64 read halves of its tokens

Severity: wrong answer. Status: fixed.

**How it showed.** With the advised uint32, every other trained token was 0.

**Found by.** An independent tester of the fixes.

**Cause.** The check knew only tokens of 4 bytes.

**Fix.** It tries each wider type, the widest first.

**Cost.** None.

**Test.** `tests/data/test_token_widths.py::test_the_advised_type_is_the_file_s`
