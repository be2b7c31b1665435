# One preemption in the preflight made every worker of a host crash

Severity: crash or hang. Status: fixed.

**How it showed.** On one of 130 hosts that started together on seven cores, each worker died of an `OverflowError` at its first split backward pass, and so did its successors.

**Cause.** The preflight's clock reads the time, and then subtracts the time spent waiting for a core. A preemption between the two readings turned it back.
The deferrable part of a backward pass then came out as thousands of times the whole, and the rest as negative.

**Fix.** The clock reads the waiting time before and after the time, and tries again if the two differ. The deferrable share is also capped at 1.

**Test.** `tests/preflight/test_clock.py` puts a preemption before each reading in turn. The script that first showed the bug counted the readings, and lost its trigger when their order changed.

**Cost.** One more read of `/proc` for each reading of the clock in the preflight.
