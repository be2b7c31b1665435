# `drain`, `save` and `stop` exited 0 although steps were lost

Severity: lost work. Status: fixed.

**How it showed.** `drain` exited 0 for a frozen host, and for one whose checkpoint a full store had refused. Turning the host off then cost 10 to 30 steps.
`save` at step 80 exited 0 with step 50 after a stage was lost. A `stop` that was read during a recovery owed nothing, and exited 0 with any checkpoint.

**Found by.** Three independent testers, which are models. The last case was a lead from the code, and showed in the simulation.

**Cause.** Each command had its own test of the status, and each took an absence for success: a host that was missing, or a state that was no longer held.

**Fix.** [One rule](../what-an-order-owes.md): an order owes the highest step that was reported, and only a record pays that.

**Cost.** More exits with 1. After a loss, `save` and `drain` wait until the steps are computed again.

**Test.** `tests/simulation/test_orders.py` runs the real commands under nine kinds of trouble, and destroys what each exit 0 has released.
