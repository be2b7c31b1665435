# Whole layers were never trained if one share of their parameters was empty

Severity: wrong answer. Status: fixed.

**How it showed.** With Muon for the blocks' matrices and AdamW for the rest, the embedding and the head kept their initial weights. The run exited 0.

**Cause.** PyTorch's error for an empty list of parameters was taken to mean that the layer had nothing to train.

**Fix.** The preflight compares each layer's optimizer with one for the whole model, on stand-ins with no memory. If they differ, each layer gets its part of the whole model's (`numerics/planned_optimizer.py`). If the job has none for the whole model, a layer with an empty list is refused.

**Test.** `tests/preflight/test_whole_optimizer.py::test_a_recipe_trains_as_in_the_plain_loop`, `tests/preflight/test_whole_optimizer.py::test_what_would_differ_from_the_plain_loop_is_refused`, `tests/golden/test_older_runs.py`

**Cost.** Such a job's layers are probed twice, and its earlier runs are refused.
