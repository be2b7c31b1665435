# A builder that reuses a NumPy array can get other initial weights

Severity: wrong answer. Status: fixed.

**How it showed.** The builder of a `model` copied one array into each block, and changed a row of it in between. Every block began with the array's last values.

**Found by.** An independent tester, a model.

**Cause.** The tape of `cutting/deferred.py` keeps a large operand by reference. NumPy raises no version, so the tape compared 16 of the elements, which missed a change in few places.

**Fix.** The tape hashes the whole operand, so any such change is refused.

**Test.** `tests/test_open_finds.py::test_an_array_that_changes_in_a_few_places_gives_its_weights_or_is_refused`.
