# A run from before commit eed2d49 may be refused by later versions

Severity: lost work. Status: open.

**How it showed.** Run directories were written with two early commits, and resumed with this version. One from just before eed2d49 resumes, unless a layer has
`get_extra_state`. One from just before 39609cd is refused with or without that. The refusal (exit 2) says that a layer "computes something else".
`export` gave the weights of all four, and the commit that began a run still resumes it. Runs of 31758e7 and later resume: see `tests/golden/`.

**Cause.** Those commits changed what goes into a layer's hash, and did not raise the format's number. So a directory does not say which hashes it has.

**Fix.** None. Accepting the old hashes would mean guessing the commit. And a checkpoint without extra state is right only if that state never changed, which it does not record.

**Test.** `tests/checkpoint/test_optimizer_state.py::test_a_checkpoint_from_before_extra_state_was_saved_loads`, which is expected to fail.

**Cost.** None.
