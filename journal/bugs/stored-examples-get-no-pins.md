# A data set that kept its dictionaries got no pins of examples

Severity: wrong answer. Status: fixed.

**How it showed.** A data set read files in C, kept its latest dictionaries in a cache, and had its own `collate`. A file was edited in the fourth epoch. `run` trained on it, and exited 0.

**Found by.** The author of [the pins](../example-pins.md), by reading. We then showed it.

**Cause.** `collate` may write into such a dictionary, which looks like an edit in the next epoch. So these examples were left out altogether.

**Fix.** Each process hashes a stored example before and after `collate`, and pins it until that has changed it. The same run now exits 2, and names the example.
A stored object had no pin of its contents either, nor had one that refers to a shared tokenizer. Such an object is now pinned by the tensors and arrays among its own attributes.
A new object around a stored array is not. An independent tester's `collate` clipped that array in place, and was stopped in the second epoch.

**Cost.** Two more hashes for each stored example. Where `collate` does write, examples that draw random numbers have no pins.

**Test.** `test_an_edit_is_found_if_the_data_set_keeps_its_dictionaries`, `test_an_edit_is_found_if_the_data_set_keeps_its_objects` and `test_collate_may_change_a_row_that_is_several_examples_and_is_filled_anew` in `tests/data/test_example_pins.py`
