# A stop saved nothing if the step under way outlasted --stop-timeout

Severity: lost work. Status: fixed.

**How it showed.** Steps took 32 s, and the timeout was 10 s.

**Cause.** A stop was looked at only between steps.

**Fix.** The step is abandoned after a fiftieth of the timeout, or a quarter for a hand-over. A last evaluation is left to the resume. A single pass is [still not interrupted](stop-in-a-long-pass-saves-nothing.md).

An independent audit found that a hand-over then repaired the step, with the leaving worker in its old place, and abandoned it again after every pass. So the host could not leave before the step ended. A step that a hand-over abandons is no longer repaired.

**Test.** `tests/simulation/test_stops.py::test_a_hand_over_does_not_repair_the_step_that_it_has_abandoned`, `tests/simulation/test_stops.py::test_a_stop_abandons_a_long_step_and_saves_the_one_before`

**Cost.** The abandoned step may be computed again.
