# Two simulated runs evict a worker just after the deadline

Severity: broken promise. Status: open.

**How it showed.** In seeds 2215 and 6000000824, a worker had been gone for over 5 s with no event.

**Found by.** `make simulate`.

**Cause.** For the first, [the check looks wrong](seeds-with-late-evictions.md). The second has not been traced.

**Fix.** None yet.

**Test.** `tests/simulation/test_open_seeds.py` is expected to fail.
