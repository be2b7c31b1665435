# `unbroken stop` misses a host that is still starting

Severity: broken promise. Status: open.

**How it showed.** A host was restarted a few seconds before `unbroken stop`, which saved and exited 0. That host then resumed the run and waited for the others,
so their resume with another schedule was refused. SIGTERM to every host would have ended it. No step was lost, and no bit changed.

**Found by.** An independent tester, a model, in two of its runs with random faults.

**Cause.** An order belongs to a launch, and reaches only the hosts that have joined it. A host that is still in its checks looks like one that was started after the stop.

**Fix.** None yet. A host could note which launch was live when it began, and exit if a stop has ended that one.

**Test.** `tests/cli/test_orders.py::test_a_stop_also_ends_a_host_that_is_still_starting` is expected to fail.
