# Two broken links cost both holders of a stage, and all unsaved steps

Severity: lost work. Status: fixed.

**How it showed.** Two stages had two workers each, and two links between them broke. The coordinator evicted both workers of one stage, and went back to the last checkpoint.

**Found by.** An independent tester of the core.

**Cause.** It chose an end of each link by the replicas in the layout, and did not count those that it had just chosen.

**Fix.** Of two ends with equally many cuts, the last holder of a stage stays.

**Test.** `tests/simulation/test_last_holders.py::test_two_broken_links_leave_each_stage_a_holder`

**Cost.** None. A last holder still goes if it has more cuts than each of its peers, since it is then probably the faulty one.
