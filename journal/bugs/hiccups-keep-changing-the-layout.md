# A host that stalls briefly now and then changes the layout for ever

Severity: broken promise. Status: fixed.

**How it showed.** Two of 128 hosts stalled for 0.5 to 2 s, which caused 29 layouts in 108 steps and cost 12%. [More patience](../faults-at-size.md#false-alarms-on-128-hosts) left 9 layouts for 18 stalls on 120 hosts, and cost 3%.
On four simulated hosts, ten stalls of 0.7 s, 25 s apart, cause 14 layouts. With repairs that costs one step in 88.

**Found by.** Our own runs on a cluster.

**Cause.** `Membership.unresponsive` forgets a false alarm after a minute, or after three in a large run. A small run needs three within that time to grow more patient. So the stalls of a steady rhythm are suspected again and again.

**Fix.** [Stalls that recur are outwaited, if that costs less than a suspicion](../patience.md). Twelve simulated stalls now cause 4 layouts, all in the first two, where they caused 24.

**Cost.** A real freeze of that host is suspected later. [An earlier rule](../the-calm-step.md#hosts-that-stall) was reverted for that, but had no cap.

**Test.** `tests/simulation/test_hiccups.py::test_the_layout_settles_beside_a_host_with_regular_hiccups`
