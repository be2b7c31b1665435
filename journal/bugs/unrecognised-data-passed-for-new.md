# A fork took its parent's data for new data, and repeated examples

Severity: wrong answer. Status: fixed.

**How it showed.** A fork read the same shards with twice the `sequence`, and 464 of its 1,280 tokens were repeats. With rows before and after the old ones, 35 of 80 examples were. Neither said anything.

**Found by.** An independent tester.

**Cause.** A lone data set counted as new unless a sample showed that it was related. No sample can show the opposite.

**Fix.** A fork asks for `--sources` for any source that it does not recognise, if an earlier one is left over and the answer would change the order. That deleted the three tests for signs of a relation. A search of the whole data for the parent's samples was not built: it would miss other windows and transforms.

**Cost.** A fork on other data needs `--sources new`.

**Test.** `test_data_that_is_not_recognised_is_new_only_on_an_order` in `tests/data/test_sources_of_forks.py`, and `test_the_same_shards_in_longer_windows_are_new_only_on_an_order` in `tests/data/test_same_sources.py`
