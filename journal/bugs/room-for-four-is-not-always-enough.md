# A store can need room for more than four checkpoints

Severity: broken promise. Status: open.

**How it showed.** It holds a fifth after a frozen writer's late upload, while it refuses deletes, and while both sides of a partition train.

**Found by.** It was known before the reviews of `fae5830`.

**Cause.** A coordinator cannot recall an upload or stop a rival's. If deletes fail, it prefers saving to staying within the room.

**Fix.** None was found.

- Refused deletes cannot be fixed. A store that deletes nothing grows with each checkpoint, so staying within the room means never saving again.
- A late upload needs a fence in the store, since a writer can freeze after any check of its own, and waiting for it would stop all saving. Each shard could replace an empty placeholder with `If-Match`, which a clean-up deletes.
  That adds a request for each shard, and not all S3 servers allow it. A directory has no such write, and its temporary file takes the room before any fence could act.
- In a partition, one side could take a lease in the store. A side that dies with it would hold up the other's checkpoints, and one that freezes with it leaves late uploads again.
  Two rules without a lease were tried in the simulation: the earlier coordinator's clean-up fails while it lists a rival's open attempt, or it aborts that attempt. Both reached six checkpoints in 3 of 3 runs. A listing shows no upload that is still under way.
- An emergency checkpoint could clean up before it writes. Each deleted file takes three requests in a row, so on a slow store that would cost the stop its steps. It makes room only once a write is refused.

An attempt that a rival aborts after its manifest is written also leaves that manifest, until a checkpoint of that step or a later one counts. Its usual path may yet be committed, so no delete of it is safe.
In the simulation's store with room for five folders, that stopped all saving at `212bd40b`. The test passes again only by its timing. A real store lacks just the manifest's bytes, and a real run then keeps three checkpoints, unless it has `--keep-saves`.
A fix needs the ledger to retire that path for good, also for later timelines.

A store that has room for only five refuses the sixth, and that costs only time, except while it also refuses deletes: see `tests/simulation/test_room.py`.

**Test.** `tests/simulation/test_known_issues.py::test_room_for_four_checkpoints_is_enough_after_a_late_upload`, `tests/simulation/test_known_issues.py::test_room_for_four_checkpoints_is_enough_while_the_store_refuses_deletes`, `tests/simulation/test_known_issues.py::test_room_for_four_checkpoints_is_enough_while_both_sides_of_a_partition_train` and `tests/checkpoint/test_many_shards.py::test_an_aborted_attempt_leaves_no_manifest` are expected to fail.

**Cost.** Leave spare room.
