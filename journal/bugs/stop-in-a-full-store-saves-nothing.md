# A stop saved nothing in a store that was full of older checkpoints

Severity: lost work. Status: fixed.

**How it showed.** A disk had four checkpoints and room for half of one. The stop saved nothing without a coordinator, with `--keep-saves`, or with a `--stop-timeout` of 10 s.

**Found by.** An independent tester of the stores.

**Cause.** Only a coordinator made room, after 10 s, and never below `--keep-saves`.

**Fix.** A stop that is refused room first deletes the attempts that cannot help it. If it is refused again, it deletes the oldest checkpoint that is not indispensable, and at most two. A worker knows no open spot checks, so it also keeps the oldest.

**Test.** `tests/checkpoint/test_troubled_stores.py::test_a_stop_makes_room_in_a_store_that_is_full_of_checkpoints`, `tests/simulation/test_emergency.py::test_a_stop_saves_in_a_store_that_is_full_with_five_checkpoints`.

**Cost.** Such a stop can leave up to two checkpoints fewer than `--keep-saves`, besides its own.
