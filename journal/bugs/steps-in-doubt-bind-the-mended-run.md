# If a spot check's `failed` event was lost, the mended run had to repeat the wrong results

Severity: crash or hang. Status: fixed.

**How it showed.** The store took the marker and then failed. The advised `--from-save` exited 2 at the first wrong step, each time.

**Cause.** Only the `failed` event retracted steps, and going back deleted the marker.

**Fix.** The event that begins the timeline names the first step that it retracts, taken from the marker. The same write lifts the doubt.

**Test.** `tests/agent/test_going_back.py::test_the_ledger_alone_retracts_the_steps_in_doubt`

**Cost.** None.
