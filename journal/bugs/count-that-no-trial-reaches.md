# A layer that acts on a count that the preflight's trials do not reach is not exact, and may go unnoticed

Severity: wrong answer. Status: fixed.

**How it showed.** A layer that doubles its output when a list of its own has exactly 777 items passed the preflight. Each worker has its own list, so the bits depend on the layout and on resumes.

**Found by.** Not recorded.

**Cause.** The [check of counters](layer-acts-on-a-count.md) learns what a number is compared with from a stand-in. `len` always returns a plain `int`, and a tensor or an array converts the stand-in.

**Fix.** A count or a generator is now followed through the code of the pass, and may only go into logs: see [the rule](../leftovers.md). The rest of this entry is about the first attempt.

**First attempt.** In the trial's process, the job's modules get a `len` of their own, which returns the stand-in, and can say that a set, a dictionary or a deque is longer than it is. Each whole number in a tensor or array of up to 64 elements is a count too, and so is the length of a text.
For counts that cannot hold the stand-in, or that are looked up in a set or dictionary, the trials take the integers in the code that the pass runs, and in its variables.

What is left is a layer that acts on some function of its count, such as a hash, or that keeps the count where no trial looks: in a file or a C library. Lengths other than a list's are also not tried in a job that compiles.
No trial can close that. Whether a program ever acts on its count is undecidable, so a pass would have to run at every count, and counts depend on the layout. Refusing every layer that keeps anything would refuse sound layers that log.
The run can notice it only by computing the very pass again with another count, since until then the layer equals one that only logs. The spot checks do so for one micro-batch of every layer in every step, and `--checks all` for every pass, at less than half the speed.
The same holds for a layer that passes on a value, or acts on an alias, only on a rare input, except that those checks are always sampled.
An independent reader has checked this argument. The preflight prints a warning that names every number which a pass changes.

A `collate` whose own generator changes only some batches can pass the layers' trials too: one of the 12 cases of `tests/preflight/test_unsteady_batches.py` does, and is expected to fail.
We tried collating the same examples 64 times into zeroed memory. That also refused sound jobs with small uninitialised padding: 22 of 60 with `numpy.empty`, and 10 of 60 with `torch.empty`.

**Test.** `tests/preflight/test_leftovers.py`, `tests/preflight/test_unsteady_batches.py`, and `test_a_layer_that_acts_on_a_hash_of_its_count_is_refused` in `tests/preflight/test_hidden_state.py`.

**Cost.** Up to 48 more passes in the preflight, for each count in a tensor or array. A layer that grows a set or a dictionary takes one more process.
