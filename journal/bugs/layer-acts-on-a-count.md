# A layer that acted on every 256th call trained on, with other bits after a resume

Severity: wrong answer. Status: fixed.

**How it showed.** A resumed run of 40 steps finished with other weights than the reference, and no spot check had sampled a wrong micro-batch.

**Cause.** The preflight makes only a few calls, and each process has its own count.

**Fix.** The preflight finds the numbers that a pass changes: in attributes, containers, closures, globals, tensors of one element and `itertools.count`, of the layer,
the data set, `collate` and the loss. It puts a stand-in in each place to learn what the number is compared with or divided by, and runs the pass at those values and at a
large round one. If a result changes, the job is refused. A count that is only kept, or that decides when to log, is allowed. The trials have a process of their own,
since a job may hang or crash at some count. A count that acts only together with a rare input, or that Python cannot reach, is left to the spot checks.

An independent audit showed that the trials did harm: a layer that saves a snapshot every 1,000 calls overwrote it with its initial weights at every start, and
one that ran out of memory at a false count was refused. The trials' process now discards its output and Python's writes to files, and a seccomp filter denies
it other changes to files, and `kill` (`test_trying_a_counter_changes_no_file_and_prints_nothing`). A branch that fails for that reason is left to the spot checks.

A second audit showed that discarding writes got a sound layer refused, if it counts and reads back a scratch file: it read the old contents. Reading such a file now fails,
which proves nothing, and the result to compare with is taken under confinement (`test_a_layer_that_counts_may_read_back_what_it_writes`). Without seccomp, or on another
processor than x86-64, a snapshot was still overwritten. There the process may now open no file at all, and an audit hook denies the other changes.
A log that was open as `a+` got false lines, and no longer does. Counts in NumPy and in the length of a list are tried too. [Some counts are still missed](count-that-no-trial-reaches.md).

**Test.** `tests/preflight/test_hidden_state.py::test_each_is_refused_with_the_layer_and_the_reason`, `tests/preflight/test_hidden_state.py::test_their_sound_twins_are_accepted`

**Cost.** A layer that counts takes one more process and about ten passes for each counter in the preflight, and whatever it sends over the network at such a count is sent then.
