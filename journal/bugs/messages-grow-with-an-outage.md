# After a long outage of the store, one crash stopped the run

Severity: stall. Status: fixed.

**How it showed.** The store was away for 1,300 steps, and then one of four hosts crashed. No step came for a minute, and healthy workers were evicted, although the store was back.

**Found by.** An independent tester of the limits, which is a model.

**Cause.** Every inventory, quiesce and layout carried all steps that the store lacked, and decoding them deposed each coordinator. Each step also copied them all, on every worker.

**Fix.** [Those messages carry the newest 32, and the rest travels in pieces](../bounded-history.md). The next step then came 1.0 s after the crash.

**Cost.** A failover, or a layout with a newcomer, waits one round trip for each 256 older steps.

**Test.** `tests/simulation/test_long_outages.py`.
