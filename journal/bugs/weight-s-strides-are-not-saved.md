# A weight that an update has laid out anew comes back in the builder's layout

Severity: wrong answer. Status: fixed.

**How it showed.** A hook set `weight.data` to the column-major result of a QR decomposition. A spot check blamed the layer, and a resume had other bits with exit 0.

**Found by.** An independent tester of jobs and connectors.

**Cause.** A matrix product's bits depend on the strides, and only the weights' values were saved.

**Fix.** If updates have changed a weight's strides, those are part of the layer's state. A first form kept only the order of the dimensions. An independent tester broke that with 1x1 convolutions, which choose their kernel by the other strides.

**Test.** `tests/checkpoint/test_optimizer_state.py::test_a_restore_lays_the_weights_out_as_they_were`, and the test after it.

**Cost.** One more small tensor in such a job's checkpoints and state hashes. An earlier checkpoint [lacks it](earlier-checkpoint-lacks-state.md).
