# After a tie has ended the run, a resume on both machines fails at once, although the faulty one is mended

Severity: crash or hang. Status: fixed.

**How it showed.** Machines with two workers and one train in two stages, and tie until the run fails. The faulty one is mended, and both are started again. They exit 1 without a step.

**Found by.** An independent tester of the core.

**Cause.** One stage has no second machine, so [the history must stand in](restart-after-a-tie-pauses-sound-hosts.md) for its replica. It did not after three tied attempts, even if those were recalled from an earlier start.

**Fix.** That limit holds only while a host that took part in the dispute is live. So each start gets an attempt, whose result still counts only if two parties agree.

**Test.** `tests/simulation/test_parties.py::test_a_new_start_gets_an_attempt_at_a_step_that_has_tied_again_and_again`.

**Cost.** If nothing was mended, a resume computes the steps from the checkpoint to the disputed one before it fails.
