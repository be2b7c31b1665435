# An S3 server that needs over 10 s for a small shard never gets a checkpoint

Severity: lost work. Status: fixed.

**How it showed.** At 400 KiB/s each shard needed 15 s. No checkpoint was ever committed, and the run said that the store had no room.

**Found by.** An independent audit, with seed 7002 on S3, and an independent tester of the stores.

**Cause.** The S3 client gave up an upload of less than 8 MiB after a fixed 10 s, and any other request too.

**Fix.** A shard gets at least 160 s, and every timeout doubles after one has struck. Doubling alone would not do, since under churn every new worker starts from 10 s.

**Test.** `tests/checkpoint/test_store.py::test_a_small_shard_is_stored_although_the_server_takes_longer_than_for_any_other_request`, `tests/checkpoint/test_troubled_stores.py::test_a_timeout_of_s3_doubles_after_it_has_struck`.

**Cost.** A full server that takes small writes, and holds a shard without an answer, is called full only after those 160 s.
