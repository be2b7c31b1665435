# A norm within each of PyTorch's groups by device spanned only one layer

Severity: wrong answer. Status: fixed.

**How it showed.** A hook calls the private `_group_tensors_by_device_and_dtype`, and clips each group by that group's own norm. On one device that is global clipping. The run clipped each layer by itself, and did not say so.

**Found by.** Following up an independent review, which had found the same for `p.device`.

**Cause.** The helper asks for the device in C++, where the stand-ins' disguise does not work. So they got a group of their own, and no value crossed between the groups.

**Tried first.** Refusing all code that names the helper. That also refused 18 sound optimizers of pytorch_optimizer, out of 22 tried.

**Fix.** If the job's code names the helper, an update replaces it by one that merges the stand-ins' groups into the real ones. A norm over a group is then refused as usual.

**Test.** `tests/numerics/test_update_rules.py::test_clipping_within_pytorch_s_groups_by_device_is_refused`

**Cost.** Code that stacks a number for each tensor of a group now needs `per_layer=True`, as the Lamb and LARS of pytorch_optimizer do.
