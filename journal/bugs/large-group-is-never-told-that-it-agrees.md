# A reported step was given up although a worker held it

Severity: lost work. Status: fixed.

**How it showed.** Three of a stage's four machines were killed just after a `step` event, the coordinator's among them. The survivor dropped its state, and the run restored a checkpoint.

**Found by.** An independent tester who recorded runs under faults.

**Cause.** To save messages, only groups of up to three machines were told that their hashes had matched. In a larger group a worker stayed unconfirmed until its next command.

**Fix.** Every worker that has a peer replica gets `Agreed`.

**Test.** `tests/simulation/test_witnesses.py::test_the_only_survivor_of_a_stage_goes_on_from_a_step_that_was_reported`.

**Cost.** One more small message in each step to each worker of a large group. No step waits for it. The coordinator's extra time was not measured.
