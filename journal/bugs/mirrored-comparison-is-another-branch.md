# A mask by length was refused as another branch

Severity: an ordinary job was refused. Status: fixed.

**How it showed.** `Job(model=...)` refused a `forward` with `torch.arange(n) < lengths`, if later layers had no need of `lengths`: "its `forward` takes another branch than in the layer before". Version 0.4.0 trained it.

**Found by.** Training all of transformers' causal types as a `model`, at 0.4.0 and now. CPM-Ant was the only one that was newly refused.

**Cause.** A later layer has a stand-in for `lengths`, which is of a subclass of `Tensor`. Python then asks the right side first, so the call was `lengths > torch.arange(n)`, and the log had `lt`.

**Fix.** An answered comparison whose sides Python may have swapped matches either name. A shared replay gives up at one.

**Test.** `tests/cutting/test_late_branches.py::test_a_constant_may_be_compared_with_a_value_that_later_layers_lack`.
