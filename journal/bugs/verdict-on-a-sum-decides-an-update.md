# A verdict on one result of a step counted against both sides of a tie about another

Severity: lost work. Status: fixed.

**How it showed.** One machine got its sums wrong, and another its updates. The second was tied with a sound machine about step 5. Once the sum of step 5 had been confirmed, the sound machine counted as proved wrong.
It had computed two steps alone, so the run put those in doubt and exited 1. `bbf2f81a` has the same rule.

**Found by.** The simulation, with seed 47000001853.

**Cause.** `Blame.offenders` took every open claim of a step for lost once any claim of that step was cleared.

**Fix.** Only a verdict on the same result counts.

**Test.** `tests/simulation/test_bad_machines.py::test_a_verdict_on_a_sum_proves_neither_side_of_a_tied_update_wrong`.
