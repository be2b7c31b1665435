# An evaluation depended on which micro-batches a worker had seen

Severity: wrong answer. Status: fixed.

**How it showed.** Two workers reported 2.213 and the reference 2.134, for running statistics in a non-persistent buffer or in extra state, and for a state carried between held-out micro-batches.

**Cause.** The preflight compared only evaluations with and without an earlier evaluation.

**Fix.** It also compares with a newly built layer that has the same weights, with a second evaluation in a row, and a training pass with and without an evaluation before it.

An independent audit found that these checks, which use training inputs, passed a layer that remembers its longest input if only held-out inputs are long. Each
layer and the loss now also run one training and three held-out micro-batches in two orders. It also found an older run stranded: the job was refused, and the mended job
could not reproduce the recorded evaluation. A run of revision 1 whose training is not affected now goes on, with a warning about its held-out losses.
Its evaluations get no spot checks, as when it began, since a failed one would put sound steps in doubt. An evaluation that it has recorded stands, and need not be reproduced: that had always stopped such a resume.

**Test.** `tests/preflight/test_hidden_state.py::test_each_is_refused_with_the_layer_and_the_reason`, `tests/preflight/test_hidden_state.py::test_their_sound_twins_are_accepted`

**Cost.** Three more builds and eight forward passes for each kind of layer in the preflight of a job that evaluates.
