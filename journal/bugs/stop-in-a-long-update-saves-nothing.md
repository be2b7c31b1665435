# A stop saves nothing if one optimizer update outlasts --stop-timeout

Severity: lost work. Status: fixed.

**How it showed.** An update took an hour, within `--call-timeout`, when SIGTERM came. The host warned and exited after `--stop-timeout`, with no checkpoint.

**Found by.** Its author, while fixing [a stop in a long pass](stop-in-a-long-pass-saves-nothing.md).

**Cause.** An update changes the state in place, on all replicas at once. Until it ends, nobody holds a whole step.

**Fix.** Before every update, each worker copies its state to a temporary file, or to memory if it is under 1 MiB or the disk lacks room. Frozen weights are left out, since no update gets them.
A worker whose update has taken a twentieth of `--stop-timeout`, or a deadline, writes that copy for the emergency checkpoint, and the other stages then write theirs. They try their live state first, so a stop with no long update takes no longer.
An update that outlasts both `--stop-timeout` and the deadline also makes a checkpoint due.

| option | why not |
|---|---|
| A fork, which copies only the pages that change | On 384 MiB of AdamW state it came to hold 387 MiB, and the update took 2.8 times as long. A job that fills its workers would no longer fit. |
| One replica updates after the others | It needs a second replica, and doubles each update's time. |
| Wait for the update | A scheduler's SIGKILL follows `--stop-timeout`. |
| A copy only before every 32nd update, with PyTorch's own optimizers or mostly frozen weights | That was the first fix. It lost up to 31 steps, and all of them if a worker had got its layers since, as an independent tester showed. |
| Each worker copies as often as its own speed allows | The stages would hold different steps. |

**Test.** `tests/agent/test_stopping.py::test_a_stop_checkpoints_although_an_update_outlasts_the_stop_timeout`, `tests/agent/test_stopping.py::test_a_stop_saves_the_step_before_an_update_that_hangs_in_one_stage`,
`tests/simulation/test_emergency.py::test_an_update_that_does_not_end_leaves_an_earlier_step_to_save`, `tests/agent/test_stopping.py::test_a_run_whose_updates_outlast_the_stop_timeout_does_not_wait_for_a_stop_to_save`.

**Cost.** A copy of 384 MiB took 0.2 s of one core, about as long as AdamW's update of it. Every job pays that in every step. On busy cores, examples/gpt.py with one micro-batch a step, of its usual 48, took 12% and 21% longer in two pairs of runs. Steps of 24 ms took 2% less and 8% more.
`TMPDIR` holds each worker's trained state all the time. A host that has saved the earlier step no longer warns that it stops without a checkpoint.
