# Some bad input gave a traceback and status 1, or a run that only paused

Severity: crash or hang. Status: fixed.

**How it showed.** `--deadline 1000h` or `0.001`, numbers beyond 64 bits, text that is not UTF-8, a closed standard output, and `chaos --workers 2 --stages 3`.

**Cause.** Values had no upper bounds, and text and streams were not checked.

**Fix.** Such values are refused with status 2. A closed stream becomes /dev/null. At first long times were refused too, and an independent audit showed that some of them had worked, such as `--deadline 590h` and `--stop-timeout 99999999999`. They are now cut to what sockets and threads can wait for.

**Test.** `tests/cli/test_bad_input.py::test_a_value_that_no_message_can_carry_is_refused`, `tests/cli/test_bad_input.py::test_a_run_with_closed_streams_and_endless_times_finishes`

**Cost.** `--deadline` counts as at most 12 days, and any other time as at most 31 years.
