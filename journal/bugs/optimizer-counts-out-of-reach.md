# An optimizer's count that the preflight cannot set is left to spot checks

Severity: wrong answer. Status: open.

**How it showed.** An optimizer counts its updates by the size of a global set, and acts on the count only after more than a hundred updates. The preflight accepts it.
Spot checks stop the run, unless the count acts only in isolated steps or only in layers that they leave out for their size.

**Cause.** No checkpoint has a global. The preflight finds a count by trying other values of each number that an update changes, and a length is no such number.

**Fix.** None for this. Counts in globals, dictionaries, class attributes and objects' attributes are [refused](optimizer-attributes-lost.md), and spot checks now take a large layer too. Padding the list was considered and not built.
`len` gives a plain integer, so the preflight cannot learn what the length is compared with, and would have to pad blindly with many false entries. A sound job that sends its list to a logging service when it is long would send those.

**Test.** `tests/checkpoint/test_optimizer_state.py::test_a_count_by_the_size_of_a_global_set_is_refused_at_the_start`, which is expected to fail.

**Cost.** None.
