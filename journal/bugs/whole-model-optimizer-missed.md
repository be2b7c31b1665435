# An `optimizer` that froze, hooked or scaled parameters by the whole model was applied layer by layer

Severity: wrong answer. Status: fixed.

**How it showed.** "Freeze all but the head" trained everything. Layer-wise decay was flat if it came from gradient hooks, from `betas` in a list, or times a NumPy attribute. Weights were not scaled by the depth.

**Found by.** An independent tester of jobs and connectors.

**Cause.** The comparison with the whole model's optimizer read only the groups, and no lists in them. If `optimizer` raised on stand-ins and on miniatures, the job was accepted with no comparison.

**Fix.** If `optimizer` raises on stand-ins, writes to them, or treats them otherwise than the real parameters, the comparison is made on parameters from the builders (`preflight/checks/real_parameters.py`).
It then covers `requires_grad`, the hooks' effect on a gradient, and the values, or their norm if they are random. A job that differs gets the whole model's optimizer. It is refused if that, among stand-ins, still differs.

No process may hold a large model, so beyond 8 million elements the real parameters are cut to about 32 in each dimension, and their sizes stay in order. Freezing and hooks are also compared on stand-ins, which have the real sizes.
A change of values that is made only above some absolute size does not show on cut parameters.
The calls on the stand-ins then differ, and a warning says that the comparison could not be made. So it does if `optimizer` fails on the cut parameters.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.
The gap for large sizes went with them, since stand-ins have the real sizes: `tests/preflight/test_ordinary_jobs.py::test_an_optimizer_that_scales_only_large_weights_by_the_model_s_depth_trains_as_in_a_plain_loop`.

**Cost.** For such an `optimizer`, the preflight builds each layer about six more times, and more often if it chooses by layer. Earlier runs that trained wrongly are refused.
