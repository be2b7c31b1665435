# One host whose messages keep getting lost stops the run for ever

Severity: crash or hang. Status: fixed.

**How it showed.** Every attempt at a step was interrupted, and was laid out on the same workers again.

**Cause.** A lost or malformed message was not recorded as a fault.

**Fix.** It counts against both ends, and the one that is always involved is left out. If it cannot send the state that only it holds either, the run saves a checkpoint and the others restore from that. If that checkpoint lacks a writer while others reach the store, they restore the one before.

**Test.** `tests/simulation/test_bad_hosts.py::test_a_host_that_keeps_losing_messages_is_left_out_and_no_step_is_undone`, `tests/simulation/test_bad_hosts.py::test_a_host_that_can_neither_send_nor_save_its_state_is_left_out`

**Cost.** A sound peer may be left out with it for a while. The hand-over waits for the store.
