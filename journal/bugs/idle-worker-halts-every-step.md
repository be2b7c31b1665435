# While the only worker of another machine was left out, the same layout was made again at every step

Severity: broken promise. Status: fixed.

**How it showed.** Three replicas trained on one machine, and a very slow worker on another was left out. There were 50 identical `layout` events in 50 steps.

**Cause.** The present layout was priced as one between machines, since the idle worker counted. The same layout, as a proposal, was priced as one on a single machine, so it always seemed faster.

**Fix.** `Planner.predict` prices a layout by the machines of its own workers.

**Test.** `tests/plan/test_plans.py::test_an_idle_worker_on_another_machine_does_not_change_the_price_of_a_layout`.

**Cost.** None.
