# A layer that acts on a count that the preflight's trials do not reach is not exact, and may go unnoticed

Severity: wrong answer. Status: open.

**How it showed.** A layer that doubles its output when a list of its own has exactly 777 items passes the preflight. Each worker has its own list, so the bits depend on the layout and on resumes.

**Cause.** The [check of counters](layer-acts-on-a-count.md) learns what a number is compared with from a stand-in. `len` always returns a plain `int`, and a tensor or an array
converts the stand-in. Those counts are tried only at the start and near one large round number, which finds thresholds and the usual periods. Counts in a dictionary's length, in a larger array or outside Python are not tried.

**Fix.** Partial. Lists and NumPy's numbers were added to the trials, which finds `len(seen) % 500 == 0` and `count > 5000`. To find every special value, a pass would have to run at every count.
The spot checks find a layer that acts often.

**Test.** `tests/preflight/test_hidden_state.py::test_a_layer_that_acts_at_one_length_of_a_list_is_refused`, which is expected to fail.

**Cost.** None.
