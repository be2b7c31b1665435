# `verify` failed a sound run for the losses of an attempt that a tie had discarded

Severity: wrong report. Status: fixed.

**How it showed.** One of three machines got its passes and its updates wrong from step 125 on. The hashes were tied, and the run restored step 120 and finished without that machine. `verify` said that "an earlier attempt got different losses".

**Found by.** An independent tester, once. It repeated on real processes with that pair of faults.

**Cause.** `verify` passed over the hashes of such an attempt, but kept its losses.

**Fix.** It passes over the whole update if a mismatch led to a restore before the step was reported. An attempt that was reported, or merely interrupted, must still agree with the later ones.

**Cost.** None.

**Test.** `tests/observe/test_unconfirmed_evidence.py::test_a_wrong_loss_of_an_attempt_that_a_tie_has_discarded`
