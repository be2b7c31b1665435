# A checkpoint of many shards swamped the coordinator

Severity: crash or hang. Status: fixed.

**How it showed.** With 36,000 shards and 64 workers, and no fault, healthy workers were evicted during the first checkpoints.

**Found by.** A benchmark of that size, at `4148adbd`.

**Cause.** Each shard causes two reports, and each report listed all the shards that its worker had written or witnessed.

**Fix.** A permit says how many the coordinator has heard of, and reports leave those out. A later coordinator gets the whole list. See [many-shards.md](../many-shards.md).

**Cost.** An attempt that a successor has adopted still has whole lists in every report.

**Test.** `tests/checkpoint/test_many_shards.py::test_a_report_has_only_the_new_shards_unless_it_goes_to_a_successor`.
