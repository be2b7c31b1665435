# A firewall that rejects connections for a moment costs the unsaved steps

Severity: lost work. Status: open.

**How it showed.** The host of a stage's only worker answered with TCP resets for 0.6 s. The run restored, and computed the same bits again.

**Found by.** An independent tester of [the fix](reset-loses-a-live-holder.md).

**Cause.** A refused connection to the worker's port counts as its death.

**Fix.** In part, as in that file. Left to try: asking its host or its peers, or else waiting 0.4 deadlines, which would delay restores after real crashes.

**Test.** `tests/simulation/test_last_holders.py::test_a_reset_causes_no_restore_although_the_worker_s_port_is_closed_for_a_moment` is expected to fail.

**Cost.** No step that was reported as saved is lost.
