# Hosts with different schedules could each train a part of one run

Severity: wrong answer. Status: fixed.

**How it showed.** A host with three workers froze. The run was restarted on two, with more `steps` and a lower rate from a later step on. The first host woke, took the run back as the larger side, and finished it with the old rates. The others went on from there, and exited 0 with the bits of neither schedule.

**Found by.** A variant of [an independent tester's script](sleeper-takes-a-restarted-run.md).

**Cause.** A host compared its rates with the history only as it started.

**Fix.** Each vote also has the running hash of the rates up to the previous step. If that step was reported with another, the run exits 2 before it applies anything. The woken host itself still trains its own job, with that job's right bits.

**Test.** `tests/coordinator/test_inputs.py::test_a_run_does_not_go_on_from_a_step_that_was_trained_with_other_rates`.

**Cost.** One more number in each vote.
