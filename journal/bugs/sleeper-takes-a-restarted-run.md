# A smaller host that slept through a restart with other flags led the run for a while

Severity: wrong answer. Status: fixed.

**How it showed.** A host froze, and the run was restarted on more workers with other flags. The host woke, deposed the coordinator and restored the new run's checkpoint. It deleted checkpoints by its own `--keep-saves`, and in another run trained 20 steps with its old learning rates.

**Found by.** An independent tester of [an attempted fix](larger-newcomer-takes-the-run.md). No release had this bug.

**Cause.** That fix let any such host challenge, and a challenger is a full coordinator.

**Fix.** It was undone. The bug that it cured costs only unsaved steps.

**Test.** `tests/simulation/relayed/test_newcomers.py::test_a_smaller_host_that_slept_through_a_restart_with_other_flags_never_leads`.

**Cost.** That bug is open again.
