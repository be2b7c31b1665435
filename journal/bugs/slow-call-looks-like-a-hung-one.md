# A hang is noticed late in a first call, or in one that has been slow twice

Severity: broken promise. Status: cannot be fixed.

**How it showed.** A first call gets 24 deadlines. After two hangs that ended by themselves, a third gets three times their length.

**Found by.** Its author.

**Cause.** Until it returns, a call that compiles, or an optimizer that is slow in every tenth step, looks like one that hangs. To evict each such call [failed a sound job](stall-raises-its-own-timeout.md).

**Fix.** None by default. `--call-timeout` stops the timeout from growing.

**Test.** `tests/worker/test_call_timeout.py::test_a_third_hang_is_noticed_as_quickly_as_two_that_ended_by_themselves` and the next test are expected to fail.

**Cost.** The run waits for that long.
