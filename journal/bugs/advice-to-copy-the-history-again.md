# The advice of `history` made a backup unresumable

Severity: wrong advice. Status: fixed.

**How it showed.** For a gap in a copy of a live run, `history` advised copying history/ again. That history was ahead of the copy's ledger, so every start exited 1.

**Found by.** An independent tester of the operator's tools, which is a model.

**Cause.** The advice was older than the check that a ledger is not behind its history.

**Fix.** It now says that the copy can resume, and advises a whole new copy. It costs nothing.

**Test.** `tests/checkpoint/test_shown_steps.py::test_a_copy_whose_history_lacks_its_checkpoint_keeps_the_rates_of_those_steps`.
