# A weight that an update has laid out anew comes back in the builder's layout

Severity: wrong answer. Status: fixed.

**How it showed.** A hook set `weight.data` to the column-major result of a QR decomposition. A spot check blamed the layer, and a resume had other bits with exit 0.

**Found by.** An independent tester of jobs and connectors.

**Cause.** A matrix product's bits depend on the strides, and only the weights' values were saved.

**Fix.** If updates have changed the order of a weight's dimensions in memory, that order is part of the layer's state.

**Test.** `tests/preflight/test_other_layers.py::test_a_restore_lays_the_weights_out_as_they_were`.

**Cost.** One more small tensor in such a job's checkpoints and state hashes. An earlier checkpoint [lacks it](earlier-checkpoint-lacks-state.md).
