# A sparse gradient that came from no `nn.Embedding` reached the optimizer dense, or as whole rows

Severity: wrong answer. Status: fixed.

**How it showed.** `F.embedding(sparse=True)` under a lazy Adam was 35% off the plain loop, and `gather(sparse_grad=True)` under SparseAdam 16%.

**Cause.** The integer sum counts which rows a sparse gradient had, but only for the weights of an `nn.Embedding`, and only in the first dimension.

**Fix.** A sparse gradient that the counters cannot describe raises, if the optimizer is SparseAdam or not PyTorch's own. The preflight answers by giving that
parameter counters for as many dimensions as it needs, and tells the workers. If such a gradient first appears during training, the run stops there.
PyTorch's other optimizers treat sparse and dense gradients alike, so their jobs keep their bits.

**Test.** `tests/numerics/test_gradients.py::test_it_trains_as_the_plain_loop_does`, `tests/numerics/test_gradients.py::test_a_gradient_that_turns_sparse_later_stops_the_run_unless_the_optimizer_cannot_tell`, `tests/numerics/test_gradients.py::test_workers_spot_checks_and_replay_keep_a_gradient_sparse_too`

**Cost.** A gradient that is sparse in all dimensions doubles its parameter's sum. A run of revision 1 keeps its old arithmetic.
