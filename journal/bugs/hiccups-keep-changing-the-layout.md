# A host that stalls briefly now and then changes the layout for ever

Severity: broken promise. Status: open.

**How it showed.** Two of 128 hosts stalled for 0.5 to 2 s, which caused 29 layouts in 108 steps and cost 12%. [More patience](../faults-at-size.md#false-alarms-on-128-hosts) left 9 layouts for 18 stalls on 120 hosts, and cost 3%.
On four simulated hosts, ten stalls of 0.7 s, 25 s apart, cause 14 layouts. With repairs that costs one step in 88.

**Found by.** Our own runs on a cluster.

**Cause.** `Membership.unresponsive` forgets a false alarm after a minute, or after three in a large run. A small run needs three within that time to grow more patient. So the stalls of a steady rhythm are suspected again and again.

**Fix.** [A rule that waited for three times a worker's longest stall](../the-calm-step.md#hosts-that-stall) (`d1fb8540`, `ff2d427c`) gave 3 to 5 simulated layouts for 12 to 18. It was reverted, since it gained no clear speed and delays the reaction to a real freeze.
But without repairs the same alarms [stop a run with long steps](hiccups-discard-every-long-step.md), so it deserves another try.

**Test.** `tests/simulation/test_open_slowdowns.py::test_the_layout_settles_beside_a_host_with_regular_hiccups` is expected to fail.
