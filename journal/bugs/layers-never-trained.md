# Whole layers were never trained if one share of their parameters was empty

Severity: wrong answer. Status: fixed.

**How it showed.** With Muon for the blocks' matrices and AdamW for the rest, the embedding and the head kept their initial weights. The run exited 0.

**Cause.** PyTorch's error for an empty list of parameters was taken to mean that the layer had nothing to train.

**Fix.** The preflight compares each layer's optimizer with one for the whole model, on stand-ins with no memory. If they differ, each layer gets its part of the whole model's (`numerics/planned_optimizer.py`). If the job has none for the whole model, a layer with an empty list is refused.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** Such a job's layers are probed twice, and its earlier runs are refused.
