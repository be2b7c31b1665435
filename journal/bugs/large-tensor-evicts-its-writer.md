# Saving one large tensor got its healthy worker evicted, again and again

Severity: crash or hang. Status: fixed.

**How it showed.** With a tensor of 2 GiB and `--deadline 1`, the worker was evicted as silent in one try at the last checkpoint after another.

**Cause.** The safetensors library holds the GIL while it copies, and makes two copies. A worker also held the lock that its network thread needs while it moved
shards to its disk.

**Fix.** `checkpoint/large_shards.py` writes the same file with no copy under the GIL, or straight to the local disk if memory is short, and reads it in pieces.
The lock is no longer held meanwhile.

**Test.** `tests/checkpoint/test_large_shards.py::test_heartbeats_go_on_while_a_large_tensor_is_copied_and_read`, the other tests of that file, and
`tests/worker/test_full_workers.py::test_a_tensor_that_fills_its_workers_is_saved_restored_and_passed_on`

**Cost.** A large tensor takes one request for every 8 MiB to read.
