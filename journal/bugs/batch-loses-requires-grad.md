# A batch lost its `requires_grad`, so layers with reentrant checkpointing were never trained

Severity: wrong answer. Status: fixed.

**How it showed.** The first two layers kept their initial weights, and the run exited 0.

**Cause.** The batch was detached as it was copied. The preflight's plain loop loaded its batches with the same function, so it agreed.

**Fix.** The copy keeps `requires_grad`. The plain loop has its own loader and builder (`preflight/checks/plain_batch.py` and `plain_model.py`), and calls PyTorch's public `backward`.

**Test.** `tests/numerics/test_gradients.py::test_it_trains_as_the_plain_loop_does`, `tests/numerics/test_gradients.py::test_the_plain_loop_does_not_share_a_mistake_in_loading_a_batch`

**Cost.** A run of revision 1 keeps its old arithmetic.
