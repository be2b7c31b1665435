# One side of a tie repeats its wrong update alone, and it is kept

Severity: wrong answer. Status: fixed.

**How it showed.** A pair tied, its sound side died, and the other was needed alone in a stage. The run went on with wrong bits. The same happened if the sound side died during the repeated update, or if two workers of one host were the side that was left.

**Cause.** A side was kept from training alone only when a layout was made, and only if the run could do without both sides.

**Fix.** The result itself is judged. A side that repeats the update alone must get the other side's result, or have its own confirmed by another worker. Otherwise it drops its state, and needs a replica from then on.

**Test.** `tests/simulation/test_bad_hosts.py::test_the_run_pauses_rather_than_let_the_last_side_of_a_tie_decide_it`, `tests/simulation/test_bad_hosts.py::test_a_host_does_not_confirm_its_own_side_of_a_tie`, `tests/simulation/test_bad_hosts.py::test_one_wrong_update_in_a_pair_needs_no_further_host`

**Cost.** If the side that is left is the sound one, the run pauses too, until a worker returns or joins. [So it does](last-side-with-two-workers-ends-the-run.md) if that side is several workers of one host.
