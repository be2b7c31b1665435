# A shard with a flipped bit was reported as saved

Severity: lost work. Status: fixed.

**How it showed.** A bit flipped in a shard's copy in `TMPDIR`, the run reported `saved`, and the resume exited 1. That took a bit of a tensor in a stop without a coordinator, or a bit of the header in any checkpoint.

**Found by.** An independent tester of the core.

**Cause.** A stop hashed the copy only before its upload. And the hashes that the replicas agree on cover the tensors' bytes, but not their shapes and types.

**Fix.** A stop hashes the copy again after the upload. The digest of a header is taken when that is made, travels with the shard, and is compared after the upload.

**Cost.** One more hash of each shard in a stop without a coordinator.

**Test.** `tests/checkpoint/test_spill.py::test_a_shard_whose_header_has_changed_while_it_waited_is_not_reported_as_written`, and `tests/simulation/test_emergency.py::test_a_copy_that_changes_while_its_upload_waits_is_written_again`.
