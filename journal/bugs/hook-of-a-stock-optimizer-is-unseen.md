# A step hook that is registered globally, or in `lr_scheduler`, is not checked

Severity: wrong answer. Status: fixed.

**How it showed.** Such a hook kept slow weights, and a resume had other bits with exit 0. One that clipped the whole model's gradients clipped each layer's.

**Found by.** An independent tester of jobs and connectors.

**Cause.** An optimizer counted as PyTorch's own by the hooks that it had when `optimizer` returned it. So no long trial was made.

**Fix.** Those hooks now count as the job's code, for the preflight and the spot checks. State that they keep is not saved, since that would change the hashes of sound runs. So the job is refused if that state acts [in a trial](unsaved-state-of-a-global-hook.md).

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** Such jobs start a few seconds later. Register a hook with state in `optimizer`.
