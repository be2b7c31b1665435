# A stop that comes during a checkpoint needs time for two

Severity: lost work. Status: fixed.

**How it showed.** A checkpoint took 14 s, and `--stop-timeout` was 20 s. SIGTERM came 4 s into the checkpoint of step 150, at step 169. That one was committed, but the time ran out in the next. The host warned that 19 steps were unsaved.

**Found by.** An independent tester of the operator's tools.

**Cause.** One checkpoint is written at a time, and a stop waits for the one under way.

**Tried.** Abandoning that one for the stop was worse. In the same case the run then saved neither step. A writer must end its upload before it begins another attempt, and a shard has up to 16 MiB.
Waiting loses only the steps that were computed during the checkpoint, and abandoning can lose a whole `--save-every` more.

**Fix.** A stop abandons the attempt only if the pace of that attempt, or of the last one, shows that a new one will fit. If the writers are still in their old uploads after a tenth of `--stop-timeout`,
they write an [emergency checkpoint](../emergency-checkpoints.md) beside those.

**Test.** `tests/simulation/test_known_issues.py::test_a_stop_during_a_checkpoint_needs_time_for_only_one`

**Cost.** An upload cannot be cancelled, so one shard of each writer still takes its share of the bandwidth.
