# `reference`, given a run's directory, deleted that run's checkpoints

Severity: lost work. Status: fixed.

**How it showed.** Of 15 checkpoints two were left, and the one that a failed spot check had advised was gone.

**Cause.** `reference` pruned to three checkpoints, and knew neither `--keep-saves` nor the steps in doubt.

**Fix.** It refuses a directory whose history has a layout.

**Test.** `tests/agent/test_whose_store.py::test_a_run_confirms_its_last_checkpoint_and_reference_leaves_that_run_alone`

**Cost.** `reference` needs a directory of its own.
