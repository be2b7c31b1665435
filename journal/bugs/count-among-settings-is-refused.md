# A count for a log is refused if it shares a dictionary with a setting

Severity: broken promise. Status: fixed.

**How it showed.** A layer did `settings["calls"] += 1` and multiplied by `settings["scale"]`. It trained at `bbf2f81a`, and now exits 2. With the `unchecked=[...]` of the message, such a run resumes with its bits.

**Found by.** An independent tester, a model.

**Cause.** [The reading of a pass](../leftovers.md) follows a container as a whole, and not by its keys.

**Fix.** It tells items apart by their constant keys. Any other use of the dictionary, such as `values()` or a second name for it, still counts for all its items.

**Test.** `test_an_idle_count_in_a_dictionary_of_settings_is_accepted` and `test_a_count_among_settings_may_not_act` in `tests/preflight/test_leftover_gaps.py`
