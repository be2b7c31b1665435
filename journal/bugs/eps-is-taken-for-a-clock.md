# In the first hour after a boot, `eps=1e-8` was taken for a reading of the clock

Severity: broken promise. Status: fixed.

**How it showed.** A `LayerNorm` with that `eps` was refused on a new machine, and trained an hour later.

**Found by.** An independent tester.

**Cause.** The trial of start times took any float with seven to nine decimals for a reading of the monotonic clock, if that clock was less than an hour past it.

**Fix.** It uses the test of `leftovers.py`: the number must lie between the clock's value before the job was loaded and its value now.

**Test.** `tests/preflight/test_outside.py::test_a_small_constant_is_no_reading_of_a_young_clock`.

**Cost.** None.
