# A host that kept stalling for less than the deadline held the whole run back

Severity: broken promise. Status: fixed.

**How it showed.** One of four hosts stalled for 0.6 deadlines at a time. The run had a fifth of its speed, with no eviction or warning.

**Found by.** An independent tester of recorded clusters.

**Cause.** Every three false alarms double the patience with that very worker, so the run waited out its stalls. Nothing kept it out of the layout.

**Fix.** `coordinator/stalls.py` adds up the gaps in each worker's reports over six deadlines. With three gaps or more, the worker is left out with a warning if they exceed the median worker's by a fifth of the time, and by the share of the run that its host would take with it. It returns when they have fallen to half of that.

**Not built.** A bar with a back-off, as for other faults, would cost three more stalls at each return. A worker without work still reports, so no trial is needed. Gaps alone would also blame a call that holds the GIL, and drive out one worker after the other. So the host must have missed a heartbeat too, or have seen a worker's process stopped.

**Cost.** A new coordinator needs three stalls to find the worker again. Stalls that take less than a fifth of the time are still waited out. Nobody is left out for stalls while another fault is open.

**Test.** `tests/simulation/test_stalls.py` and `tests/simulation/test_flapping.py`
