# A changed variable passed if the job held it as a table, a text or a long float

Severity: wrong answer. Status: fixed.

**How it showed.** A resume with `WARMUP=400` in place of 100 exited 0 with other bits.

**Found by.** An independent tester of jobs and connectors.

**Cause.** The hash of a layer's settings left out tensors, and all that looks like a start's name: any text with three digits, and any long float below the machine's uptime.

**Fix.** Tensors count. A text counts if a pinned variable has that value, and a float is an uptime only if the clock showed it since this command began.

**Cost.** A job that holds an unfilled tensor is refused if any variable that it reads has changed, as it is for a moved path.

**Test.** `tests/preflight/test_pinned_inputs.py::test_a_table_or_a_long_float_from_a_variable_is_a_setting` and `test_a_variable_that_acts_after_step_1_is_refused`
