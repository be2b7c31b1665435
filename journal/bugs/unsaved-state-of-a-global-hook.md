# A global or scheduler's step hook loses state that first acts beyond the trials

Severity: wrong answer. Status: open.

**How it showed.** Such a hook kept slow weights on the parameters, and used them at a computed period of 70. A resume had other bits, with exit 0.

**Found by.** An independent tester of [the fix](hook-of-a-stock-optimizer-is-unseen.md).

**Cause.** That state is not saved, and no number in the code told the period. The trial of a resume was also skipped by mistake.

**Fix.** In part: that trial is made, for about a hundred updates. Another tester showed that it sees nothing of a scheduler's hook if the schedule begins with a rate of 0. Left to try: saving the state. That changes the hashes of runs with harmless hooks, so it needs a new revision.

**Test.** `tests/preflight/test_other_layers.py::test_so_is_one_whose_state_first_acts_beyond_the_trials` is expected to fail.

**Cost.** Register the hook in `optimizer`, where its state is saved.
