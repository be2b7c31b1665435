# In a lasting cut, a larger side that cannot train keeps deposing the side that can

Severity: crash or hang. Status: fixed.

**How it showed.** Two of one host's three workers each got a sum wrong. That host was later cut off for good from the other, which had two workers. The run then had two elections and one step about every 20 s. No bit was wrong.

**Found by.** The simulation, with seeds 61791 and 90157.

**Cause.** A coordinator makes way for a side with more workers, although those are in doubt and can only pause. The paused coordinator then makes way again.

**Fix.** A host remembers that its side could not train. Its doubts then count no workers against a coordinator that can. [The design](../which-side-leads.md) has the costs.

**Test.** `tests/simulation/test_sides.py::test_a_coordinator_that_trains_does_not_yield_to_a_paused_side`.
