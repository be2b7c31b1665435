# A repaired step's `seconds` leaves out the time before the repair

Severity: broken promise. Status: fixed.

**How it showed.** The step that a fault had interrupted looked like the quickest of the run.

**Found by.** An independent audit.

**Cause.** Each new layout restarted the step's clock.

**Fix.** A step is timed from its first attempt, also if it starts over. A successor that repairs a step counts from the event of the step before. A pause or a restore starts the clock anew.

**Test.** `tests/simulation/test_endings.py::test_a_repaired_step_reports_the_time_before_its_repair_too`.

**Cost.** None.
