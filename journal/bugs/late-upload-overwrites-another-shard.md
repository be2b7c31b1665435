# A failed upload that arrives late overwrites another shard of a saved checkpoint

Severity: lost work. Status: fixed.

**How it showed.** On S3, an upload timed out and a peer wrote that shard. Its writer then uploaded another shard, `saved` was reported, and the first upload arrived and damaged the checkpoint.

**Found by.** An independent tester, before any release had it.

**Cause.** A file was named by how many uploads its writer had finished. That was safe while a writer retried one shard until it succeeded, and not once [permits named the shard](../checkpoints-under-churn.md).

**Fix.** Only a retry of the same copy of a shard gets the same path.

**Test.** `tests/checkpoint/test_held_shards.py::test_a_failed_upload_that_arrives_late_overwrites_no_other_shard`.
