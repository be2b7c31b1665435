# A second bad machine could still end the run

Severity: crash or hang. Status: fixed.

**How it showed.** Of 400 simulated runs with wrong hosts, from seed 47000000400 on, four failed with "again and again". Each had two wrong hosts, for which the checks allow that.

**Found by.** The simulation, with that allowance taken out.

**Cause.** In three, a machine with wrong sums was taken back to break a tie about an update. Its sum was outvoted in every attempt, so the update was never reached, and the 30 attempts ran out.
In the fourth, one worker had been outvoted a step earlier. A dispute with one claimant is not between machines, so the ties counted against the job.

**Fix.** While a tie is open, a worker whose sum has been outvoted three times is left out, and the run pauses if the others cannot break the tie. A settled dispute of one machine no longer speaks against the job.

**Cost.** None.

**Test.** `tests/simulation/test_bad_machines.py::test_so_it_does_if_a_second_of_three_machines_goes_bad`, `tests/simulation/test_bad_machines.py::test_a_worker_that_was_outvoted_a_step_earlier_does_not_turn_a_tie_of_machines_against_the_job`
