# An evaluation sees a flag that the next step sets for good

Severity: wrong answer. Status: fixed.

**How it showed.** A layer set `self.hard = True` from step 5 on, and never cleared it. The evaluation of step 4 had the flag, and a spot check ended the run.

**Found by.** An independent tester of the fix for [values of the next step](evaluation-sees-the-next-step.md).

**Cause.** A worker evaluates a step after the passes of the next one. A training pass at the evaluated step restores only what that step assigns.

**Fix.** A job whose results depend on the order of its steps is now refused, and the twins are gone: see [the rule](../leftovers.md). The rest of this entry is about the first attempt.

**First attempt.** For a layer's own attributes. Before the next step's passes, a worker copies each layer that reads the step, except for its weights. If the layer still has other plain values than this twin after the training pass, the twin is evaluated.
Putting the old values back was rejected: a flag that guards a layer's one-time set-up would make that run twice.

It stays open for a flag in the loss, in a global or in an object that is no module, and with `compile=True`, where twins might use up the compiled variants.
Left to try: evaluate before the passes, with the training pass that a resumed worker needs.

**Cost.** For such a layer, a copy of its caches in each evaluation, and at most one more pass.

**Test.** `tests/preflight/test_leftovers.py`, and `tests/worker/test_evaluation.py::test_an_evaluation_lacks_a_flag_that_the_next_step_sets_for_good`.
