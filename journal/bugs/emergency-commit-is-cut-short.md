# A worker exited in the middle of committing an emergency checkpoint

Severity: lost work. Status: fixed.

**How it showed.** With 0.4 s a request and no coordinator, the hosts left after 20 of their 120 s. Every shard was stored, and no checkpoint.

**Found by.** An independent tester of the coordinator and the checkpoints.

**Cause.** A worker could exit two deadlines after its own shards were stored, whatever its thread was doing. It also dropped every error, so nobody learned why a stop had failed.

**Fix.** Only a finished look at the store that left nothing to do lets a worker exit. Small shards and independent reads go side by side, and a retry uses the shards that are stored already. The worker's last obstacle is in its host's warning.

**Test.** `tests/simulation/test_emergency.py::test_no_worker_exits_in_the_middle_of_a_commit_to_a_slow_store`, `tests/simulation/test_emergency.py::test_a_worker_that_cannot_save_tells_its_host_why`.

**Cost.** A stop whose store fails takes all of `--stop-timeout`.
