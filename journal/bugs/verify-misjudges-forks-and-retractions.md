# `verify` failed sound runs, and passed a fork that could not resume

Severity: wrong answer. Status: fixed.

**How it showed.** It failed a fork with `--weights-only` that had a checkpoint with its parent's step number, and a run that was retracted to a step at which it had once finished. It passed such a fork without its `fork/`. For a copy whose history was behind its ledger it blamed sound manifests, and `history` exited 0.

**Found by.** Independent testers of the operator's tools and of copies of live runs.

**Cause.** It expected the parent's hash at the parent's step, though that fork begins at 0. It wanted an evaluation for each `finished`, even a retracted one. It read only the checkpoints that count. It looked for gaps only up to the history's own last step.

**Fix.** `observe/record_checks.py` reads all that a resume needs, with the resume's functions. The hash is expected at the run's first step, and a retracted evaluation is not due. `verify` and `history` look for gaps up to the ledger's newest checkpoint. `verify` also reads the checkpoints that were set aside, and compares the metrics of evaluations.

**Cost.** `verify` reads a fork's first weights, and those checkpoints.

**Test.** `tests/observe/test_verdicts.py`, and `tests/observe/test_operator_sequences.py`, which harms each file of a run in turn.
