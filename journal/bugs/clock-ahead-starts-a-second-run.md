# With a clock that was a minute ahead, `run` trained in a live cluster's directory

Severity: lost work. Status: fixed.

**How it showed.** Two coordinators that could never learn of each other pruned each other's checkpoints.

**Cause.** A status that seemed older than 30 s was taken for a dead run's. That compared two machines' clocks.

**Fix.** `run` always watches whether a live status changes.

**Test.** `tests/agent/test_whose_store.py::test_a_live_run_is_found_however_old_its_clock_makes_it_look`

**Cost.** 3 s at the start, if the last run was killed on another machine.
