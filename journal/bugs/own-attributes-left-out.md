# A resume lost an optimizer's own tensors, and those of a hook that is a method or an object

Severity: wrong answer. Status: fixed.

**How it showed.** An average of the weights that acts every 125 updates was lost in a resume, with exit 0. It was kept beside views of the weights, in a hook's object, or on the parameters.

**Found by.** An independent tester of jobs and connectors.

**Cause.** A view came back as a copy, so the preflight's trial differed, and it then left out every attribute with a tensor. Bound methods, callable objects and parameters were not looked into.

**Fix.** As in [the loss of held state](held-state-lost-at-resume.md). The preflight no longer leaves out a copy of the weights that updates carry on. If layers share one, it tries a resume at a round count of updates.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** A helper with such a copy is refused if an update makes it, even if it only logs. Make it together with the optimizer.
