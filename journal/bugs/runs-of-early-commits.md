# A run from before commit eed2d49 was refused by later versions

Severity: lost work. Status: fixed.

**How it showed.** Run directories were written with two early commits, and resumed with this version. One from just before eed2d49 was refused if a layer had
`get_extra_state`, and one from just before 39609cd if its optimizer was Adam. The refusal (exit 2) said that a layer "computes something else".

**Cause.** Commit 27e7ea0 stopped sorting the optimizer's dictionaries, and eed2d49 began to save extra state. Both changed a layer's hash, and neither raised the format's number.

**Fix.** The two older forms are now revisions -1 and 0 of the arithmetic. If a run that recorded revision 1 has other layer hashes than the preflight finds, `run`, `join` and `replay`
try those two, and take one only if every layer's hash then matches. Such a run's checkpoints still lack extra state, so it is refused, or stops, if that state changes.

**Test.** `tests/golden/test_golden.py::test_a_run_from_before_extra_state_was_saved_goes_on_as_a_fork`

**Cost.** Up to two more preflights for such a run, and before an edited job is refused in a run of revision 1. A run from before Unbroken had its own matrix product needs `UNBROKEN_PRODUCTS=stock`, as its refusal says.
Runs of b700613, 0359964 and 5f69e10 also resume with their own bits. One of 744e4cb, from before the project had a README or a first version, is still refused.

**Since then.** There is [only one arithmetic](../one-arithmetic.md). Revisions -1 and 0 are gone, and such a run goes on as a fork, with the same bits.
