# In a cut, a larger side that trained but could not save kept the leadership

Severity: broken promise. Status: fixed.

**How it showed.** Three hosts lost the fourth and the store, but kept etcd. They trained on without checkpoints, while the fourth could have saved. Also, two sides without a pipeline never stopped electing.

**Found by.** Reading what the fix for halted sides left out, and an independent tester of recorded clusters.

**Cause.** Three separate orders decided who may replace a live coordinator, and none knew whether a side can save.

**Fix.** One rank. [Which side leads](../which-side-leads.md) has the design and its costs.

**Test.** `tests/simulation/test_sides.py`. In every simulated run, `tests/simulation/checks/sides.py` checks that a side which can train and save does so, and that elections end.
