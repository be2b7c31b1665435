# A layer that kept a value in an attribute for its backward pass got wrong steps in a pipeline

Severity: wrong answer. Status: fixed.

**How it showed.** Up to 11 steps were reported with wrong bits, and some saved, before a spot check stopped the run.

**Cause.** In a pipeline the next forward pass overwrites the value. No check had two micro-batches in flight.

**Fix.** The preflight puts the second micro-batch's forward pass between the halves of a pass, and refuses the layer if a bit changes or autograd objects.
A layer that keeps a counter may rotate among buffers, so it gets up to eight such passes.

A run of revision 1 goes on if autograd objects, as when a weight is clamped in place: it has had one stage, and in a pipeline it fails and is never wrong.
If bits change, it is refused, since it may get a second stage at any time. The mended job has the same fingerprint, and resumes it.

A second audit showed that a new run was refused if a layer clamps a weight in place under `no_grad`, although it trains exactly on one stage. It trains again, with a
warning that more stages need `.data`. In a pipeline autograd raises, as it always did.

**Test.** `tests/preflight/test_hidden_state.py::test_each_is_refused_with_the_layer_and_the_reason`, `tests/preflight/test_hidden_state.py::test_their_sound_twins_are_accepted`

**Cost.** Two more passes and a forward pass for each kind of layer in the preflight.
