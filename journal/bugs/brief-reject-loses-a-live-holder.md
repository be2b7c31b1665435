# A firewall that rejects connections for a moment costs the unsaved steps

Severity: lost work. Status: fixed.

**How it showed.** The host of a stage's only worker answered with TCP resets for 0.6 s. The run restored, and computed the same bits again.

**Found by.** An independent tester of [the fix](reset-loses-a-live-holder.md).

**Cause.** A refused connection to the worker's port counts as its death.

**Fix.** The coordinator no longer tries the port. A worker is dead only once its host says so, which it does as soon as the process closes its socket.

**Test.** `tests/simulation/test_last_holders.py::test_a_reset_causes_no_restore_although_the_worker_s_port_is_closed_for_a_moment`

**Cost.** If the host dies with the last holder of a layer, the restore waits 0.4 deadlines.
