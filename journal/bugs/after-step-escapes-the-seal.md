# `after_step` escaped the seal, so a resume had other bits

Severity: wrong answer. Status: fixed.

**How it showed.** Each of these exited 0, and `verify` passed, unless it says otherwise.

| `after_step` | effect | now |
|---|---|---|
| assigns the result of `torch.linalg.inv` to a buffer | A resume lost the strides, and had other bits. | It trains: the values are copied into the buffer that was built. |
| keeps a deque, a count in a dictionary or a generator | A resume had other bits. | refused |
| reads an attribute that `forward` has set | One worker differed from the reference. | refused |
| is in a module of the loss | It was never called. | refused |
| reads a tied weight | A false spot check ended the run. A replay could read the weight of a later step. | It trains. |
| lies beside a float8 buffer | a traceback | It trains. |

**Found by.** An independent tester, a model.

**Cause.** The check compared the `id` and the length of each attribute, and watched no read. Whatever it did not see change, it took for unchanged.

**Fix.** [One rule](../sealed-after-step.md): all that `after_step` can get at, apart from the layer's saved tensors, must be as it was built, before and after each call.
A sample of an update carries the layer's tied weights, and a layer replays updates only if its tied weights do.
A stored run that assigns other strides exits 2 and names the fork, since its bits depended on its resumes.

**Cost.** See the decision.

**Test.** `tests/numerics/test_after_step_seal.py` and `tests/coordinator/test_catch_up.py`.
