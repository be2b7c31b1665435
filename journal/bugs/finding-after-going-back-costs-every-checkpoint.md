# After going back to the oldest checkpoint, a failed spot check left none to go back to

Severity: lost work. Status: fixed.

**How it showed.** A run with the checkpoints 200, 300 and 320 went back to 200. A check failed at step 220, and the advice was `--from-save 0`.

**Cause.** The doubt had a floor only after an earlier finding.

**Fix.** A timeline records which steps were already too old to be doubted. The floor never hides the failed sample's own step.

**Test.** `tests/checkpoint/test_in_doubt.py::test_going_back_to_an_old_checkpoint_keeps_it_beyond_doubt_unless_a_sample_says_otherwise`

**Cost.** One more field in a timeline's `started` event.
