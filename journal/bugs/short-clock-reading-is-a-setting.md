# A resume was now and then refused for a time that its job held

Severity: broken promise. Status: fixed.

**How it showed.** `test_a_variable_that_only_prints_or_sleeps_may_change` once had its resume refused for "other settings" of a layer. Its job holds the time of its start.

**Found by.** The suite, once. We then read the code, and the failure's own files were gone, so the two causes below are all that we found, and neither is proved to be that one.

**Cause.** A reading of the monotonic clock was left out of a layer's settings only if it had over ten characters. One in 10,000 ends in enough zeros to be shorter, and one in 1,000 in a machine's first 16 minutes. A date counted as a setting if the clock had been set back since.
The check of hidden state had a second rule for the same thing, which missed one reading in 1,000.

**Fix.** One function, `is_an_uptime`, serves both. It misses one reading in ten million. A date may lie ten minutes ahead.

**Test.** `tests/preflight/test_pinned_inputs.py::test_a_short_reading_or_a_clock_that_was_set_back_is_no_setting`

**Cost.** None. A setting that happens to equal the process's id is still left out, which is a lead.
