# A side that lacks a stage and the store keeps the leadership from a side that could train

Severity: crash or hang. Status: fixed.

**How it showed.** Three of five hosts lost the other two and the store, but kept etcd. The two had room for a pipeline, the store and etcd, and made hardly a step while the cut lasted.

**Found by.** An independent tester of clusters under faults.

**Cause.** Each coordinator of the three steps down when it cannot restore, and another of them wins. Its claim does not say that it cannot train, so the two may not challenge it. If they win a vacant election, the three replace them as the smaller side.

**Fix.** A coordinator that waits for a failing store marks its claim as halted, as a paused one does. Other hosts may challenge that claim, and its own hosts do not take the leadership back. [The design](../which-side-leads.md) has the costs.

**Test.** `tests/simulation/test_sides.py::test_a_side_that_lacks_a_stage_and_the_store_gives_up_the_leadership`.
