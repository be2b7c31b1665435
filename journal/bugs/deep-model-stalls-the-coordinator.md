# A model of about 700 layers never started, and one of 600 made a failover's eviction late

Severity: broken promise. Status: fixed.

**How it showed.** With 1,000 tiny layers, coordinators replaced each other for ever, with no layout and no warning. With 600, the worker of a frozen
coordinator's host was evicted after 18 s.

**Cause.** The planner's costs were tables of layers x layers, turned into Python lists, and a coordinator built them several times. That held it up for seconds,
so its hosts took it for stalled.

**Fix.** `Costs` keeps running totals, and works out a chunk when it is asked for. `CutSearch` looks at about 64 places of a deep model, besides those of a pipeline with
the fewest stages that fit. [The planner's entry](../planner.md#the-time-to-plan) has the times.

**Test.** `tests/plan/test_deep_models.py`.
