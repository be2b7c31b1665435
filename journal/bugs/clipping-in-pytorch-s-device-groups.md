# A norm within each of PyTorch's groups by device spans only one layer

Severity: wrong answer. Status: open.

**How it showed.** A hook calls the private `_group_tensors_by_device_and_dtype`, and clips each group by that group's own norm. On one device that is global clipping. The run clips each layer by itself, and does not say so.

**Found by.** Following up an independent review, which had found the same for `p.device`.

**Cause.** The helper asks for the device in C++, where the stand-ins' disguise does not work. So they get a group of their own, and no value crosses between the groups.
Code that combines the groups' norms, as `clip_grad_norm_` does, is refused.

**Tried.** Refusing all code that names the helper. That also refused 18 sound optimizers of pytorch_optimizer, out of 22 tried.

**Left to try.** Replace the helper during a guarded update by one that merges the stand-ins' groups into the real ones. The guard already splits the lists of a `foreach` operator.

**Test.** `tests/numerics/test_update_rules.py::test_clipping_within_pytorch_s_groups_by_device_is_refused` is expected to fail.
