# A hook that logged through a bounded queue delayed a start by 100 s

Severity: crash or hang. Status: fixed.

**How it showed.** With `multiprocessing.Queue(8)` the first step came after 113 s, and spot checks stopped answering.

**Found by.** An independent tester of [the fix](late-trials-reach-a-helper.md). No release had this bug.

**Cause.** A trial's items went nowhere, but each took a place in the queue for good.

**Fix.** In a trial, `put` does nothing.

**Test.** `tests/preflight/test_other_layers.py::test_a_confined_trial_may_call_torch_save_and_fill_a_queue`.

**Cost.** None.
