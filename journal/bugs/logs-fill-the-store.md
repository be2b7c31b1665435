# The logs grow until a small store takes no checkpoint

Severity: broken promise. Status: fixed.

**How it showed.** A store had room for five checkpoints of a tiny model. After 450 steps `evidence/` and `history/` had taken the spare room, and the run warned that it could not save.

**Found by.** An independent tester of the operator's tools.

**Cause.** The logs were never pruned. examples/gpt.py on two workers writes 8.7 kB of evidence a step, and 1.5 kB of history.

**Fix.** The coordinator deletes evidence that is over 10,000 steps old. When the store refuses a write for lack of room, it deletes the older half
(`checkpoint/records/old_evidence.py`). A worker drops a large backlog of evidence, which might never fit. `verify` names the step before which it had only the history. At first the run also kept no more than the rest from then on. A disk that something else had filled for 20 s then left `verify` with no evidence at all.

**Cost.** A small store fills up again and again, and delays a checkpoint for a second each time. The history still grows, since it must have every step. Deleted evidence cannot be had back, and an S3 server that fails writes without a cause counts as full. `reference` deletes none.

**Test.** `tests/checkpoint/test_old_evidence.py::test_a_clean_up_keeps_the_logs_from_growing_for_ever`, `tests/checkpoint/test_old_evidence.py::test_a_run_goes_on_saving_once_its_logs_have_filled_the_store`.
