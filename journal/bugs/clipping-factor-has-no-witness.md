# The coordinator's clipping factor has no witness

Severity: wrong answer. Status: fixed.

**How it showed.** The coordinator alone turned the votes into the step's count, norm and factor. Every replica applied a wrong factor alike, so all hashes agreed, even with `--checks all`.

**Found by.** An independent reader.

**Fix.** [Each worker checks the result against a tally](../evidence.md#the-coordinators-result) before it applies the step.

**Test.** `tests/simulation/test_wrong_decisions.py::test_one_wrong_factor_costs_one_attempt`, `tests/numerics/test_tally.py::test_nor_is_the_result_of_other_votes_than_the_workers_sent`

**Cost.** One integer in each vote, and 11 bytes for each layer state in each decision.
