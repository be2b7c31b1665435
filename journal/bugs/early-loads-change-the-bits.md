# Loading batches early changed some jobs' bits

Severity: wrong answer. Status: fixed.

**How it showed.** A job's `collate` left a weight in a global, and its loss read it. `11de66a` trains that job exactly. From `c5c50a0` on, which was never released, a spot check stopped it.
If few batches had left such a value, the run could have been wrong in silence.

**Cause.** For speed, a worker loaded further micro-batches before it ran the pass of the first, so the loss read another batch's value.
The process that loads slow batches ahead, which is also newer than `11de66a`, had the same effect: it set only its own global.

**Fix.** A worker loads each batch right before its pass again. The loader was made to watch what its loads changed, which [was not enough](loader-trains-wrong-bits.md), and is now deleted.

**Test.** `tests/worker/test_trainer.py::test_the_loss_follows_the_load_of_its_own_batch` and `tests/worker/test_slow_loads.py`
