# A smaller host that slept through a restart with other flags led the run for a while

Severity: wrong answer. Status: fixed.

**How it showed.** A host froze, and the run was restarted on more workers with other flags. The host woke, deposed the coordinator and restored the new run's checkpoint. It deleted checkpoints by its own `--keep-saves`, and in another run trained 20 steps with its old learning rates.

**Found by.** An independent tester of [an attempted fix](larger-newcomer-takes-the-run.md). No release had this bug.

**Cause.** That fix let any such host challenge, and a challenger is a full coordinator.

**Fix.** It was undone. The bug that it cured costs only unsaved steps.

[Launches](../launches.md) have since replaced that code.

**Test.** `tests/agent/test_whose_store.py::test_a_host_that_slept_while_steps_was_raised_exits_2_and_reports_no_finish`.

**Cost.** That bug is open again.
