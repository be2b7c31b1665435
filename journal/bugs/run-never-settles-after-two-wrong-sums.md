# In a lasting cut, a larger side that cannot train keeps deposing the side that can

Severity: crash or hang. Status: open.

**How it showed.** Two of one host's three workers each got a sum wrong. That host was later cut off for good from the other, which had two workers. The run then had two elections and one step about every 20 s. No bit was wrong.

**Found by.** The simulation, with seeds 61791 and 90157.

**Likely cause.** A coordinator makes way for a side with more workers, although those are in doubt and can only pause. The paused coordinator then makes way again. This is read from the transcript, and was not traced through the code.

**Test.** `tests/simulation/test_sides.py::test_a_coordinator_that_trains_does_not_yield_to_a_paused_side` is expected to fail.
