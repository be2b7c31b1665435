# The logs grow until a small store takes no checkpoint

Severity: broken promise. Status: open.

**How it showed.** A store had room for five checkpoints of a tiny model. After 450 steps `evidence/` and `history/` had taken the spare room, and the run warned that it could not save.

**Found by.** An independent tester of the operator's tools.

**Cause.** The logs are never pruned, and the documents did not count them. examples/gpt.py on two workers writes about 9 kB a step.

**Fix.** None, but the documents now count them. Left to try: deleting the oldest evidence when a checkpoint finds no room. `verify` could then check less, and that cannot be undone.

**Test.** `tests/simulation/test_known_issues.py::test_a_clean_up_keeps_the_logs_from_growing_for_ever` is expected to fail.

**Cost.** Leave room for the logs, or delete old files in `evidence/`.
