# A flipped bit in a rotary table trained wrong steps, and then ended the run

Severity: wrong answer. Status: fixed.

**How it showed.** One bit of a buffer with `persistent=False` was flipped on one of three machines. Three steps were reported with wrong bits. Then a spot check failed on that host, and all hosts exited 1.

**Found by.** An independent tester, a model.

**Cause.** No checkpoint holds such a tensor, so no hash covered it.

**Fix.** Before each vote, a worker compares two checksums of each such tensor with the last step's. If a tensor that has been steady differs by one bit, and PyTorch has counted no write, its vote says so. If no other replica's does, the worker is evicted and restarts.

An independent tester broke the first form, in which the worker decided alone and only rebuilt its layers. A mask that opens one element through `.data` made every replica drop its state, and a table in a `functools.cache` kept its flip.

A hash would also find larger damage. But a write through `.data` leaves no trace, so a count for a log would make all replicas drop their state at once.
We tried PyTorch's copy-on-write mark, which sees such writes. A later `resize_` of a marked tensor then fails an internal assertion, and attention takes the mark off a mask that it only reads.

**Cost.** About 0.04 ms a step for a Llama block, and 0.17 ms for a mask of 4 MiB. Not covered: a stage without a replica, a tensor's first two steps, several bits at once, tensors below 16 bytes or within containers, and GPUs. Spot checks remain for those.

**Test.** `tests/numerics/test_constants.py` and `tests/simulation/test_flips.py`.
