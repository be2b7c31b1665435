# An auxiliary loss that an autograd function injects was divided by the batch's count

Severity: wrong answer. Status: fixed.

**How it showed.** With DeepSeek's `AddAuxiliaryLoss` and a count of 64, the run had the losses of a plain loop whose balancing loss is 64 times weaker.

**Cause.** The backward pass starts from the summed loss, and all gradients are divided by the count afterwards. The count is known only when the step ends,
and the layer does not say how its loss should be weighted across micro-batches, so the job cannot be trained as it means.

**Fix.** The preflight runs a backward pass from gradients of zero through each layer that has a custom autograd function. If that function turns them into
a gradient that reaches a parameter or an input, the job is refused. A function that adds random noise is allowed.

An independent audit found two faults in this. Noise anywhere in the layer hid an injected loss, so each function is now judged by itself, from gradients of zero.
And an older run was stranded, even one whose loss was weighted for the sum on purpose, since the mended job has other layers. It now keeps its old arithmetic.

A second audit showed that the same loss, added by `Tensor.register_hook`, still trained divided by the count. Each hook on an activation is now judged as a function is.
And the older run went on without a word. It is now [refused if its loss was weakened](older-run-goes-on-with-a-warning.md).

**Test.** `tests/preflight/test_hidden_state.py::test_each_is_refused_with_the_layer_and_the_reason`, `tests/preflight/test_hidden_state.py::test_their_sound_twins_are_accepted`

**Cost.** One more forward pass for each kind of layer in the preflight.
