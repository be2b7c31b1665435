# A `--from-save` that is refused still ends a tie

Severity: wrong answer. Status: fixed.

**How it showed.** A history has a tie, a going back and its refusal, which puts the checkpoints back. A resume read no claims from it, so one side could have finished alone.

**Found by.** An independent tester of the core suspected it, and a test of the history's reader showed it.

**Cause.** The start of a timeline ended all claims for good.

**Fix.** They hold again if the run is refused, or fails without a layout, before it has saved anything.

**Test.** `tests/simulation/test_disputes.py::test_a_going_back_ends_a_tie_unless_it_is_refused`.

**Cost.** To trust one host after that takes another going back.
