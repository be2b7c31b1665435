# A stop without a coordinator can fail for one wrong replica, and is reported wrongly

Severity: lost work. Status: fixed.

**How it showed.** `status` said "dead" after a stop that had saved. With a frozen last holder, a stop warned that it could not save, and saved 10 s later.

**Found by.** An independent tester of the fixes, and reading the code for the first case.

**Cause.** All contributions must agree. Nobody writes the status or the `saved` event of such a stop. And the coordinator does not wait for a frozen holder that its host spares.

**Fix.** Each layer state takes the hashes of the majority, by the coordinator's function, or those that give the history's hash. Only shards with those hashes count, so the sound replicas write the outvoted one's share.
An outvoted party cannot vouch for another layer state alone, and the history gets its `evicted` event. If an unreported step stays tied, or lacks its second witness, for a deadline or a tenth of `--stop-timeout`, the workers save their copies of the step before.

`history` adds a `saved` event for each of the ledger's checkpoints that has none. `status` says `stopped` if the last step is saved, and either workers were leaving or the checkpoint is an emergency's.
Neither needs a write, for which a stop may have no time. While a worker is missing, the warning says that it may still save.

**Test.** `tests/checkpoint/test_emergency.py::test_which_side_counts`, `tests/simulation/test_emergency.py::test_two_machines_outvote_a_third`, `tests/checkpoint/test_troubled_stores.py::test_a_run_saves_stops_and_resumes`.

**Cost.** Such a `saved` event has the time of its step, and goes when its checkpoint is pruned.
