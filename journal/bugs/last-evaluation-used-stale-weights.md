# The last evaluation used a cached copy of the weights of the step before

Severity: wrong answer. Status: fixed.

**How it showed.** A layer cached a weight in eval mode and dropped it in training, as the preflight advises. With the last two steps both evaluated, the last loss was wrong.

**Cause.** A worker evaluates step N-1 after the passes of step N, so no training pass lay between the last two evaluations.

**Fix.** A layer whose latest call was the evaluation of another step first gets a training pass, whose results are discarded. Evaluating before the passes would
have mended only this case, and not a worker that was interrupted in an evaluation and then caught up by applying updates.

An independent audit found that this pass changed the held-out batch, if the first layer changes an object in it. A sound job's last evaluation was 61.89, and the
reference's 60.69. The pass now gets a batch of its own (`test_dropping_caches_leaves_the_held_out_batch_as_it_was`).

**Test.** `tests/worker/test_evaluation.py::test_a_cache_is_dropped_between_two_evaluations_that_no_training_pass_separates`

**Cost.** One more pass of each layer, in those cases only.
