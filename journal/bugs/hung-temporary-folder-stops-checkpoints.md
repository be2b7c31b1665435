# A temporary folder that hung under a spilled shard stopped all checkpoints

Severity: crash or hang. Status: fixed.

**How it showed.** The disk hung after a shard had been spilled to it. The writer then never finished and reported no trouble, so no peer replica took over.

**Cause.** Only requests to the store had a time limit.

**Fix.** Reading a spilled shard has one too, after which the worker reports trouble and tries again. The file is closed on another thread.

**Test.** `tests/worker/test_memory.py::test_a_local_disk_that_jams_under_a_spilled_shard_holds_up_no_checkpoint`

**Cost.** A shard of over 16 MiB is read as it is uploaded, so there a hang is noticed only with the upload's own limit. Hashing it afterwards has none, if its pages have left the cache by then.
