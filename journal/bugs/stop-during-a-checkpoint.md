# A stop that comes during a checkpoint needs time for two

Severity: lost work. Status: open.

**How it showed.** A checkpoint took 14 s, and `--stop-timeout` was 20 s. SIGTERM came 4 s into the checkpoint of step 150, at step 169. That one was committed, but the time ran out in the next. The host warned that 19 steps were unsaved.

**Found by.** An independent tester of the operator's tools.

**Cause.** One checkpoint is written at a time, and a stop waits for the one under way.

**Tried.** Abandoning that one for the stop was worse. In the same case the run then saved neither step. A writer must end its upload before it begins another attempt, and a shard has up to 16 MiB.
Waiting loses only the steps that were computed during the checkpoint, and abandoning can lose a whole `--save-every` more. Set `--stop-timeout` to more than two checkpoints take.

**Left to try.** Abandon the attempt only if it has many shards left, and the time of an earlier checkpoint shows that a new one will fit. Or let writers cancel an upload.

**Test.** `tests/simulation/test_known_issues.py::test_a_stop_during_a_checkpoint_needs_time_for_only_one` is expected to fail.
