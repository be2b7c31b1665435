# A bit that flips during an update gets a valid hash, if no replica makes that update

Severity: wrong answer. Status: open, for trained weights and the optimizer's state.

**How it showed.** With one replica, the eighth flip at a random moment in a buffer was not found, and the third in a weight. The run exited 0 with other bits.

**Found by.** An independent tester of the core.

**Cause.** A worker verified its stage, updated it, and then hashed all of it anew.

**Fix.** In part. Buffers and frozen weights must keep their hashes through an update, unless the job's own code runs in it. Large ones simply keep them, and small ones are hashed before and after.
A flip in a tensor that the update writes is the same as a miscalculated update, and only a second computation can show it. Replicas and witnesses do that in every step.
Hashing each layer state right around its own update would shorten the blind time by the number of layers, and not end it. We did not build that. Large parameters are [swept](../one-sweep.md) so already.

**Cost.** Two more hashes of the small buffers in each step, and two fewer of the large ones.

**Test.** `tests/worker/test_trainer.py::test_a_bit_that_flips_during_an_update_gets_no_valid_hash`. Its case for a weight is expected to fail.
