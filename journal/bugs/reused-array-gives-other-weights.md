# A builder that reuses a NumPy array can get other initial weights

Severity: wrong answer. Status: open.

**How it showed.** The builder of a `model` copied one array into each block, and changed a row of it in between. Every block began with the array's last values.

**Found by.** An independent tester, a model.

**Cause.** The tape of `cutting/deferred.py` keeps a large operand by reference. NumPy raises no version, so the tape compares 16 of the elements, which misses a change in few places.

**Fix.** None yet. An array that is filled anew is refused.

**Test.** `tests/test_open_finds.py::test_an_array_that_changes_in_a_few_places_gives_its_weights_or_is_refused` is expected to fail.
