# A layer that refills the buffer it returns got wrong held-out losses, or ended the run on Gloo

Severity: wrong answer. Status: fixed.

**How it showed.** With `torch.mm(..., out=self.out)` before a cut, `evaluated` had wrong losses and the run exited 0. With `--exchange torch`,
training failed at step 1.

**Cause.** The layer's own memory was sent, and kept for repairs. ZeroMQ borrows large frames and Gloo all, so the next pass overwrote a message on
its way. Only training steps had a checksum.

**Fix.** What leaves a model chunk is copied, in both directions and in evaluations. Evaluations have the same checksum as steps, and are computed
again if it does not balance.

**Test.** `tests/worker/test_attempt.py::test_outputs_that_are_sent_or_kept_survive_a_layer_that_refills_its_buffer`, and
`tests/worker/test_evaluation.py::test_a_tensor_that_changes_after_it_was_sent_changes_no_loss`.

**Cost.** One copy of each tensor that crosses a cut. A stage that keeps its outputs for repairs holds each twice until its backward pass. An
evaluation hashes what it sends and receives.
