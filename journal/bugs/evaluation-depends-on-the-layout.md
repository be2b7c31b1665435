# An evaluation depended on which micro-batches a worker had seen

Severity: wrong answer. Status: fixed.

**How it showed.** Two workers reported 2.213 and the reference 2.134, for running statistics in a non-persistent buffer or in extra state, and for a state carried between held-out micro-batches.

**Cause.** The preflight compared only evaluations with and without an earlier evaluation.

**Fix.** It also compares with a newly built layer that has the same weights, with a second evaluation in a row, and a training pass with and without an evaluation before it.

**Test.** `tests/preflight/test_hidden_state.py::test_each_is_refused_with_the_layer_and_the_reason`, `tests/preflight/test_hidden_state.py::test_their_sound_twins_are_accepted`

**Cost.** One more build for each kind of layer in the preflight of a job that evaluates. An older run of such a job is refused until the layer's eval mode is mended.
