# Emergency checkpoints pile up

Severity: broken promise. Status: fixed.

**How it showed.** Each launch of a run was stopped without a coordinator, before its first ordinary checkpoint. The store then grew by one checkpoint each time.

**Found by.** An independent reader, who saw that the simulation's check of the capacity exempted them.

**Cause.** Only a coordinator pruned, and only for a checkpoint of its own.

**Fix.** A worker whose commit leaves two more checkpoints than are to be kept cleans up. It keeps the oldest, which is safe for every open spot check.
The restored check then found a second cause (seed 194): after one request, workers wrote a part of every step for a deadline, although the run trained on. A request now covers only the worker's step and the next.

**Test.** `tests/simulation/test_emergency.py::test_a_run_that_only_ever_saves_in_emergencies_does_not_fill_the_store`
