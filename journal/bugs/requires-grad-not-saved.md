# A resume thawed a layer that the optimizer had frozen

Severity: wrong answer. Status: fixed.

**How it showed.** An optimizer froze the first layer with `requires_grad_(False)` at update 150. After a resume the layer trained again, with exit 0. A job that thawed it was stopped by a spot check.

**Found by.** An independent tester of jobs and connectors.

**Cause.** The flag was no part of a layer state.

**Fix.** A layer state notes the flags that an update or a scheduler has changed. If there are any, they are hashed, saved, and sent to the checker with the weights.

**Test.** `tests/checkpoint/test_optimizer_state.py::test_a_layer_s_weights_say_which_are_frozen_even_if_it_is_built_around_a_tied_one`, and the case "Freezing" of `tests/numerics/test_sealed_update.py`.

**Cost.** None for other jobs. An earlier checkpoint has no trace of the flags, so it still resumes with those that the job begins with.
