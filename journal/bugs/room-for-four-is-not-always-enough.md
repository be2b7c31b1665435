# A store can need room for more than four checkpoints

Severity: broken promise. Status: open.

**How it showed.** It holds a fifth after a frozen writer's late upload, while it refuses deletes, and while both sides of a partition train.

**Cause.** A coordinator cannot recall an upload or stop a rival's. If deletes fail, it prefers saving to staying within the room.

**Fix.** None was attempted. Uploads would have to be conditional.

**Test.** `tests/simulation/test_known_issues.py::test_room_for_four_checkpoints_is_enough_after_a_late_upload`, `tests/simulation/test_known_issues.py::test_room_for_four_checkpoints_is_enough_while_the_store_refuses_deletes`, `tests/simulation/test_known_issues.py::test_room_for_four_checkpoints_is_enough_while_both_sides_of_a_partition_train` are expected to fail.

**Cost.** Leave spare room.
