# The doubt about one machine's lone steps also takes in another's

Severity: lost work. Status: fixed.

**How it showed.** A run rightly stopped for a machine that had trained alone from step 41. Its advice was to go back to step 0, since a sound machine had been alone in steps 11 to 13.

**Found by.** An independent audit, with seed 6113.

**Cause.** Such a finding names no culprit, so that the run stops and does not go back by itself. A finding without a culprit was taken to be about every machine, and like a failed sample it reached back at least 100 steps.

**Fix.** The finding names its suspect, and only that machine's lone steps are put in doubt.

**Test.** `tests/simulation/test_witnesses.py::test_the_doubt_about_one_machine_s_lone_steps_spares_those_of_another`.

**Cost.** None.
