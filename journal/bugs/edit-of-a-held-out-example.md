# `reference` took an edit of a held-out example, and `run` blamed the job for one

Severity: wrong answer. Status: fixed.

**How it showed.** A held-out file that is read in C was edited between two evaluations. `reference` reported the other losses, and exited 0.
`run` exited 1, blamed the layer or the machine, and advised `--from-save 0`.

**Found by.** Reading had suggested that held-out examples have no pins. That was half right: `run` pins the hash of the whole set.

**Cause.** `reference` did not compare that hash. And a sample of an evaluation had nothing by which a checker could tell that it had loaded other data.

**Fix.** `reference` compares and records the hash. A sample carries the hash of its micro-batch, and a checker that gets another blames nobody. Both commands now exit 2 at the next evaluation.

**Cost.** None that we could measure, since the hashes were there.

**Test.** `tests/coordinator/test_inputs.py::test_a_reference_refuses_an_edit_of_the_held_out_set_too`, `tests/data/test_example_pins.py::test_a_checker_can_tell_that_a_held_out_example_was_edited`
