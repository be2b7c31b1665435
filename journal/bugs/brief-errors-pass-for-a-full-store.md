# Brief errors of S3 passed for a full store

Severity: lost work. Status: fixed.

**How it showed.** Two bursts of 500s, 12 s apart, deleted a checkpoint and the evidence. One at the start let a store through that creates a file twice.

**Found by.** An independent tester of the stores.

**Cause.** Any vague error of a write was `NoRoom`, only a commit reset the coordinator's clock, and `NoRoom` skipped the check of the store.

**Fix.** A vague error is `NoRoom` only after 10 s of such errors without a break (`checkpoint/store/refusals.py`). Writes that succeed reset the clock. A full store is checked with a file that it has, and a new run waits for room.

**Cost.** A server that is full without saying so gets room 10 s later.

**Test.** `tests/checkpoint/test_store.py::test_a_few_vague_errors_neither_make_a_store_full_nor_excuse_it_from_the_check`, `tests/checkpoint/test_store.py::test_a_store_is_full_only_while_it_refuses_without_a_break`, `tests/checkpoint/test_store.py::test_a_store_without_room_for_a_new_file_is_checked_too`.
