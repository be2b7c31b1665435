# An optimizer's count that the preflight cannot set is left to spot checks

Severity: wrong answer. Status: open.

**How it showed.** An optimizer counts its updates in a global dictionary whose keys are objects, or by the length of a global list, and acts on the count only after more than a hundred updates. The preflight accepts it.
Spot checks stop the run, unless the count acts only in isolated steps or the layer has more than 32 MiB of state.

**Cause.** No checkpoint has a global. The preflight finds a count by trying other values of each number that an update changes, and it cannot set these.

**Fix.** None for these. Counts in plain globals, class attributes and objects' attributes are [refused](optimizer-attributes-lost.md). No trial can find every way in which Python code may count.

**Test.** `tests/checkpoint/test_optimizer_state.py::test_a_count_in_a_global_dictionary_of_optimizers_is_refused_at_the_start`, which is expected to fail.

**Cost.** None.
