# If only a host's main process froze, the whole run waited for 20 s

Severity: crash or hang. Status: fixed.

**How it showed.** With a deadline of 2 s, no step came for 20 s, and nobody was evicted.

**Cause.** That process passes the spot checks on. Its workers waited for the answers for a fixed 20 s, and went on reporting.

**Fix.** A worker that has waited for nearly a deadline, while that process has not run, reports itself as stuck and is evicted. Going on without the answers at once would have left more work unchecked. It returns when the process wakes, or after the same 20 s as before.

**Test.** `tests/worker/test_stall_timer.py::test_nobody_waits_for_a_host_whose_main_process_is_frozen`

**Cost.** If those workers are the only holders of a layer, and the others can form a pipeline, the run goes back to its last checkpoint, as for any frozen host.
