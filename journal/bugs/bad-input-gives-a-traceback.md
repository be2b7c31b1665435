# Some bad input gave a traceback and status 1, or a run that only paused

Severity: crash or hang. Status: fixed.

**How it showed.** `--deadline 1000h` or `0.001`, numbers beyond 64 bits, text that is not UTF-8, a closed standard output, and `chaos --workers 2 --stages 3`.

**Cause.** Values had no upper bounds, and text and streams were not checked.

**Fix.** Such values are refused with status 2. A closed stream becomes /dev/null.

**Test.** `tests/cli/test_bad_input.py::test_a_value_that_no_message_can_carry_is_refused`

**Cost.** `--deadline` is at most a week.
