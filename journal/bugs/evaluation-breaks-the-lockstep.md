# A worker exceeded `--memory` in an evaluation, if its job fitted only in lockstep

Severity: broken promise. Status: fixed.

**How it showed.** Two workers sent tensors of 64 MiB to a third, which was slower in an evaluation. With a `--memory` of 820 MiB it took 922, and 602 without a held-out set.

**Found by.** An independent tester of [the fix that plans such jobs nearer their peak](plan-far-above-the-peak.md), which caused it.

**Cause.** That plan counts on one micro-batch in flight for each sender. An evaluation allowed two, and acknowledged an input before it had used it. So four tensors waited beside the one in use.

**Fix.** An input is acknowledged after its pass, and in lockstep a sender has only one unacknowledged. The same worker now takes 599 MiB.

**Test.** `tests/worker/test_full_workers.py::test_an_evaluation_keeps_to_a_plan_for_lockstep`.

**Cost.** In lockstep, neighbouring stages take turns in an evaluation, as they do in training, so it can take twice as long. In other layouts a sender runs one micro-batch less ahead.
