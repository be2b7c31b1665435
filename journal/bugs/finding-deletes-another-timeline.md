# A finding after going back deleted the sound checkpoints that were set aside

Severity: lost work. Status: fixed.

**How it showed.** A run went back from step 300 to 100. A spot check doubted steps 101 to 111, and the run deleted the permanent checkpoints of 200 and 300.

**Found by.** An independent tester of the core.

**Cause.** A retraction held for all earlier timelines, whichever had computed the steps.

**Fix.** It holds only from the timeline that computed the first step in doubt. Earlier timelines keep their checkpoints and their history.

**Cost.** If the same machine had spoilt the earlier timeline unnoticed, the run now exits 2 at that step, and needs `--retract`.

**Test.** `tests/checkpoint/test_what_survives.py`, `tests/checkpoint/test_advice.py::test_the_advice_of_a_finding_spares_the_checkpoints_and_the_history_of_another_timeline`.
