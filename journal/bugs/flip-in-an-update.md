# A bit that flips during an update gets a valid hash, if no replica makes that update

Severity: wrong answer. Status: open, for the job's own optimizers, GPUs and very large layers.

**How it showed.** With one replica, the eighth flip at a random moment in a buffer was not found, and the third in a weight. The run exited 0 with other bits.

**Found by.** An independent tester of the core.

**Cause.** A worker verified its stage, updated it, and then hashed all of it anew.

**Fix.** In part. Buffers and frozen weights must keep their hashes through an update, unless the job's own code runs in it. Large ones simply keep them, and small ones are hashed before and after.
A flip in a tensor that the update writes is the same as a miscalculated update, and only a second computation can show it. Replicas and witnesses do that in every step.
Now a worker that is the only holder of a layer state does so too: PyTorch's optimizer also steps a copy, which is taken before the state is verified, and compared after the new hash (`numerics/twins.py`). Large parameters are [swept](../one-sweep.md), and copied a block at a time.

Two cheaper ideas do not work. Hashing each layer state right around its own update shortens the blind time, and does not end it. Updating a scratch copy and writing it back only moves the exposed bytes there.

**What remains.** The job's own optimizer must run once a step, and may keep state anywhere, so it is not repeated. Nor is an update on a GPU, where we could not measure the cost.
Copies of unswept parameters may take 64 MiB, and a quarter of the spare memory. Layer states beyond that take turns, and one that is larger by itself is left out. Both updates read the same gradient.

**Cost.** Two more hashes of the small buffers in each step, and two fewer of the large ones. A stage with a replica or a witness has no further work. [The figures](../last-passes-and-twins.md) for the others.

**Test.** `tests/worker/test_trainer.py::test_a_bit_that_flips_during_an_update_gets_no_valid_hash`, whose case for the job's own optimizer is expected to fail, and `tests/worker/test_sweeps.py::test_that_finds_a_flip_between_a_block_s_two_hashes`.
