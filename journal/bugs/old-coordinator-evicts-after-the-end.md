# A cut-off coordinator reported the others as evicted after the run had finished

Severity: broken promise. Status: fixed.

**How it showed.** The coordinator's host was cut off, and the others finished the run just as it came back. It then reported their workers, 1.5 s after `finished`.

**Found by.** `make storm`, with seed 5.

**Cause.** Its successor had given up the claim, so the old coordinator took it again, and nobody was left to doubt it. It looked for the run's end only every four deadlines, and only while it was paused.

**Fix.** A coordinator that withholds an eviction looks for the last checkpoint five times per deadline. It thus finds the end before etcd has confirmed it for long enough.

**Test.** `tests/simulation/test_watchers.py::test_a_cut_off_coordinator_reports_nobody_if_it_is_back_after_the_run_s_end`
