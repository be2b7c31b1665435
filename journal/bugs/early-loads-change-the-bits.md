# Loading batches early changed some jobs' bits

Severity: wrong answer. Status: fixed.

**How it showed.** A job's `collate` left a weight in a global, and its loss read it. `11de66a` trains that job exactly. From `c5c50a0` on, which was never released, a spot check stopped it.
If few batches had left such a value, the run could have been wrong in silence.

**Cause.** For speed, a worker loaded further micro-batches before it ran the pass of the first, so the loss read another batch's value.
The process that loads slow batches ahead, which is also newer than `11de66a`, had the same effect: it set only its own global.

**Fix.** A worker loads each batch right before its pass again. The loader ends before it hands over a batch whose load has changed anything that the loss or the outer layers can read.
It cannot see a load that only writes the initial value again. So after any load of its own, the worker also loads the loader's next batch itself, which puts both in one state.

**Test.** `tests/worker/test_prefetch.py`, `tests/worker/test_trainer.py::test_the_loss_follows_the_load_of_its_own_batch` and `tests/data/test_mixtures.py::test_a_load_that_leaves_a_value_for_the_loss_stays_with_the_worker`
