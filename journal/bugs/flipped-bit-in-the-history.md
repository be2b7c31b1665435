# After a flipped bit in the store, `history` prints a wrong number

Severity: wrong answer. Status: fixed.

**How it showed.** One digit of a step's `grad_norm` was changed in the store. `history` printed it with exit 0, and `verify` passed.

**Found by.** An independent audit.

**Cause.** The history's lines had no checksum.

**Fix.** The lines of steps and evaluations end in one. At a mismatch `verify` fails, and `history` exits 1. Other events have none, and the dashboard, `status` and a resume do not check it.

**Test.** `tests/observe/test_verify.py::test_a_flipped_bit_in_a_step_s_numbers_is_found`.

**Cost.** 17 bytes a step, in a field that earlier versions ignore. Their own lines stay unchecked. Those two commands read the history twice.
