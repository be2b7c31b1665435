# A `--retract` to a damaged checkpoint was no longer taken back

Severity: lost work. Status: fixed.

**How it showed.** A plain resume then failed too, and its advice deleted intact checkpoints that were kept for good.

**Found by.** An independent tester of the core.

**Cause.** [An earlier fix](later-start-takes-back-a-retraction.md) read the step from a setting that a host clears once it has obeyed the flag. Its test handed the step in directly.

**Fix.** The step has a setting of its own.

**Cost.** None.

**Test.** `tests/checkpoint/test_advice.py::test_a_real_retraction_to_a_damaged_checkpoint_leaves_the_run_as_it_was`, with real processes.
