# A stop saves nothing if one optimizer update outlasts --stop-timeout

Severity: lost work. Status: open.

Fixed for a run whose updates are regularly that long. The status is that of the rest.

**How it showed.** An update took an hour, within `--call-timeout`, when SIGTERM came. The host warned and exited after `--stop-timeout`, with no checkpoint.

**Found by.** Its author, while fixing [a stop in a long pass](stop-in-a-long-pass-saves-nothing.md).

**Cause.** An update changes the state in place, on all replicas at once. Until it ends, nobody holds a whole step.

**Fix.** An update that outlasts both `--stop-timeout` and the deadline makes a checkpoint due. So such a run saves its steps as they come, and a stop loses only those since the last checkpoint could start.

**What remains.** An update that is long without warning. The optimizer has overwritten part of the state, and no arithmetic undoes that bit for bit. So the old state must be copied before every update, since any may be the long one.
A fork, which copies only the pages that change, was tried on 384 MiB of AdamW state. It came to hold 387 MiB, and the update took 2.8 times as long. A job that fills its workers today would no longer fit.
Letting one replica update after the others needs a second replica. The steps since the last checkpoint are computed again, with the same bits. Set `--stop-timeout` above the longest update plus the time for a checkpoint.

**Left to try.** This shows a cost, and does not rule out a fix. The state could be copied to a local disk before each update, which takes time but no memory. Or, in a stage with replicas, one could update after the others.

**Test.** `tests/agent/test_stopping.py::test_a_run_whose_updates_outlast_the_stop_timeout_does_not_wait_for_a_stop_to_save`.
`tests/agent/test_stopping.py::test_a_stop_checkpoints_although_an_update_outlasts_the_stop_timeout` is expected to fail.

**Cost.** Such a run writes more checkpoints than `--save-every` asks for.
