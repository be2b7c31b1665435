# Two stalls with a report between them counted as one

Severity: broken promise. Status: fixed.

**How it showed.** With 1,000 workers on 32 cores, a few healthy ones were evicted around the first layout: "out of touch for up to 5.2 s: only old reports have come". Those runs left no logs. A script gives the same message with stalls of 0.25 and 0.7 deadlines, but we do not know that it has the same cause.

**Found by.** A benchmark.

**Cause.** A report counts only as far as the coordinator's stamp that it echoes. A stalled worker asks for no new stamp, and got one unasked only after 1 to 2 s. So its first report after a stall could look 2 s old.

**Fix.** A late worker is pinged twenty times per deadline, so it finds a fresh stamp whenever it wakes.

**Test.** `tests/simulation/relayed/test_heartbeats.py::test_two_stalls_with_one_report_between_them_do_not_add_up`
