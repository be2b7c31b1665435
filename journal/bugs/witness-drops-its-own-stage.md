# A run without faults goes back to its last checkpoint if a witness's own stage has no witness

Severity: lost work. Status: fixed.

**How it showed.** A host joined a healthy run, which warned that no replica was left to confirm an update, and computed seven steps again. A stop without a coordinator could save nothing in the same state.

**Found by.** The simulation, with seed 24476.

**Cause.** A worker named one peer replica for all that it held. As a witness it had one, so a second machine's hash was demanded for its own stage too, which no other machine had the memory to hold.

**Fix.** A worker names a peer replica for each layer that has one, and only those layers need a second hash. One function, in checkpoint/confirmation.py, now judges each layer state for a coordinator and for an emergency checkpoint.

**Test.** `tests/simulation/test_witnesses.py::test_a_witness_needs_no_confirmation_for_its_own_stage_if_that_has_no_witness`.
