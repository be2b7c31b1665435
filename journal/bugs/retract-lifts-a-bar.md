# `--retract` let a machine that had been caught compute the retracted steps alone

Severity: wrong answer. Status: fixed.

**How it showed.** The hosts of a live run follow a `--retract`, and it lifted all bars. No history checks the steps that are then computed again.

**Found by.** An independent tester, by reading.

**Cause.** Every `--from-save` ended the bars, as a user's way to say that a machine is mended.

**Fix.** A `--retract` says the opposite, so its entry records the bars again, and it keeps those of spot checks, which an independent tester of this fix found still lifted. A machine that was never caught is still trusted. Ending all hosts, [as before](retract-ends-every-host.md), would not tell it from the others either.

**Cost.** Lifting a bar takes a `--from-save` without `--retract`.

**Test.** `tests/agent/test_going_back.py::test_a_retract_lifts_no_bar_of_a_machine_that_was_caught` and `test_no_retraction_lifts_the_bar_of_a_spot_check`.
