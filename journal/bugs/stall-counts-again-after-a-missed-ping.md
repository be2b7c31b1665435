# A worker that has recovered from a stall is evicted when it next misses its pings for a second

Severity: broken promise. Status: fixed.

**How it showed.** A worker was evicted as "out of touch for up to 4.9 s", one second after a fresh report.

**Found by.** The simulation, with seeds 41649 and 42999.

**Cause.** A worker that wakes into a one-way cut gets no new deadline. That was assumed whenever its stamp was older than its return, as even a fresh stamp is.

**Fix.** The stamp must have been older than usual when the worker returned.

**Test.** Seed 41649 in `tests/simulation/test_regressions.py`.

**Cost.** A one-way cut that begins in the last 0.07 deadlines of a stall gets a deadline of its own.
