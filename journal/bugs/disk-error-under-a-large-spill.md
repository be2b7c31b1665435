# A read error under a large spilled shard kills the worker

Severity: crash or hang. Status: open.

**How it showed.** By reading, and then with a spilled file that was cut short, which is the same to a mapping as a page that the disk cannot read. The process dies of SIGBUS.
A shard is listed only after it has been read to its end, so no checkpoint is damaged. The run treats it as any other death of a worker.

**Cause.** A spilled shard of over 16 MiB is mapped, so that it need not be in memory at once. A mapping cannot raise an error.

**Fix.** None yet. Both stores and the hashes would have to read from a file instead of a buffer. Put `TMPDIR` on a sound disk, or raise `--memory` so that nothing is spilled.

**Test.** `tests/checkpoint/test_large_shards.py::test_a_spilled_shard_that_cannot_be_read_kills_no_process`, an expected failure.
