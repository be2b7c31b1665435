# A read error under a large spilled shard killed the worker

Severity: crash or hang. Status: fixed.

**How it showed.** With a spilled file that was cut short, which is the same to a mapping as a page that the disk cannot read. The process died of SIGBUS. No checkpoint was damaged.
A small shard that could not be read was retried for ever, so a lone worker never saved again.

**Found by.** Reading the code. The small shard: its author, while fixing the large one.

**Cause.** A spilled shard of over 16 MiB is mapped, so that it need not be in memory at once. Touching a mapping cannot raise an error.

**Fix.** The kernel is asked to read each piece just before it is used (`MADV_POPULATE_READ`), which does return an error. The writer then gives up its share, the checkpoint starts over, and that attempt stays in memory.

**Test.** `tests/checkpoint/test_large_shards.py::test_a_spilled_shard_that_cannot_be_read_costs_only_its_attempt`

**Cost.** The attempt after a read error may exceed `--memory`, as one does on a full disk. This needs Linux 5.14. If the kernel drops a page that it has just read, and then cannot read it again, the worker still dies,
as any process does whose libraries are on a failing disk.
