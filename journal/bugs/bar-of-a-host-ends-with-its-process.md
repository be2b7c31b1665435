# One host's bar for wrong results ends when that host is restarted

Severity: wrong answer. Status: open.

**How it showed.** One of three hosts on a machine was barred for wrong updates, and was restarted. The other two were then lost, and it trained alone.

**Found by.** An independent reader of [the fix for machines](bar-for-wrong-results-is-forgotten.md).

**Cause.** Each start of a host has a new name.

**Fix.** None yet. In one attempt, the bar noted which hosts ran beside the barred one, and passed to the next that started on its machine.
That passed the test if only that host was restarted, but failed it if the coordinator or all hosts were lost too. Why it failed for the coordinator is not known.

Left to try: keep that note in the ledger. After a restart of the run, every host of the machine would be a successor, so a plain `run` there would pause until a `--from-save`.

**Cost.** None.

**Test.** `tests/simulation/test_bad_machines.py::test_a_barred_host_does_not_train_alone_under_a_new_name`, which is expected to fail.
