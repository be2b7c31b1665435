# Spot checks miss a wrong result that is not sampled, and their advice can then be wrong

Severity: wrong answer. Status: a limit of sampling, which `--checks all` removes.

**How it showed.** A machine that miscalculates one micro-batch is found only by chance. A host that dies while its checker is late takes its open checks with it. A rare fault may have begun before the checkpoint that a finding names.

**Found by.** Not recorded.

**Cause.** A result that was computed once has no witness. Telling a wrong gradient from a right one takes computing it again, so any check that recomputes less than everything misses some fault. No finding can show when such a fault began.

**Fix.** None that keeps sampling. [`--checks all`](../checks-all.md) closes it for steps, at less than half the speed. What is systematic is now closed: counts, evaluations, the checks of dead workers and of a stop, late answers, [the additions and roundings of the sum](../checked-sums.md), and [the updates of a stage on one machine](../evidence.md#a-stage-on-one-machine). These were weighed, and not built:

- Advising step 0 is the only advice that is always right. After going back, the steps between the checkpoint and the doubt are computed again and compared with the history, which is a full check of those.
- Waiting for a checker that lacks memory or never answers would let a check stop a sound job. Those checks are skipped with a warning.

A vote now [waits for its host's checks](host-dies-with-its-open-checks.md), unless the checker is starting, hangs or needs over 10 s.

For each case that remains, take a run with one wrong result that was never computed a second time. The job's code is a black box, so there is a sound job that gives just that result for that input.
Every process gets the same values in both runs. The sound one must finish, so the faulty one does. That covers a micro-batch that is not sampled, and a check for which no host has the memory or the time.

This argument does not cover two open cases: [a host that is always wrong and soon leaves](wrong-host-leaves-before-its-check.md), and [a stage with no room for a witness](updates-without-a-witness-were-sampled.md).

**Test.** `tests/preflight/test_recompute.py::test_one_wrong_micro_batch_is_found_whichever_it_is`, expected to fail.

A side of a dispute could once be cleared by one right result, and get another layer wrong in the same step. That needs no further replica: whatever a claimant computes alone in the disputed step now counts only if another party has computed the same (`coordinator/ties.py`).

**Cost.** None.

**An independent audit** agrees for passes, sums and updates: with no second computation there is nothing to compare.
The comparison after going back stops a run whose recomputed steps differ, but it covers only the steps after the advised checkpoint.

The evaluations of compiled layers [are now sampled too](compiled-evaluations-not-checked.md).
