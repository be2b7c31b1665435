

**Fix.** The search is cheaper, has a budget of counted work, and runs in slices between the turns of the loop: see [planning-budget.md](../planning-budget.md), which also has the cost. A few first plans are slower than before.

**Test.** `tests/simulation/test_open_slowdowns.py::test_a_plan_does_not_keep_the_coordinator_from_answering`, with its limit unchanged. `tests/simulation/test_sliced_plans.py` has faults and arrivals during a plan, and `tests/plan/test_budget.py` the bound and a budget of zero.
