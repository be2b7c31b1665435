# A layer was never trained if `optimizer` told its parameters by a dictionary attribute or by their class

Severity: wrong answer. Status: fixed.

**How it showed.** As in S4, `optimizer` added a group for the parameters with `p._optim = {...}`. A layer with only such parameters kept its initial weights, and the run exited 0.

**Found by.** An independent tester of jobs and connectors.

**Cause.** Stand-ins had only scalar attributes and the plain class. None was marked, so the layers' optimizers seemed to be the whole model's.

**Fix.** Stand-ins have the parameter's class, and its containers, enums, NumPy numbers and tensors (`numerics/marks.py`). Each layer's settings on stand-ins are also compared with those that its real parameters got.
If they differ, as with a table of parameters, the comparison is made [on real parameters](whole-model-optimizer-missed.md).

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** Such a job's layers are probed twice, and its earlier runs are refused.
