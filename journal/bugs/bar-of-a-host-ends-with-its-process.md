# One host's bar for wrong results ends when that host is restarted

Severity: wrong answer. Status: fixed.

**How it showed.** One of three hosts on a machine was barred for wrong updates, and was restarted. The other two were then lost, and it trained alone.

**Found by.** An independent reader of [the fix for machines](bar-for-wrong-results-is-forgotten.md).

**Cause.** Each start of a host has a new name.

**Fix.** A bar names the hosts that ran beside the barred one, also in the ledger. Any other host of that machine may be the barred one, and needs a replica. An earlier attempt passed the bar to the next host that started, and forgot that with the coordinator. This rule has no such state.

**Cost.** After a bar for one worker, a restarted `run` without replicas pauses until a `--from-save`.

**Test.** `tests/simulation/test_bad_machines.py::test_a_barred_host_does_not_train_alone_under_a_new_name`.
