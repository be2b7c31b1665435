# A source of equal length erased the position of the one that it replaced

Severity: wrong answer. Status: fixed.

**How it showed.** `Mixture(A, B)`, a fork with (A, C) and a fork with (A, B, C), where B and C have 200 examples each. B started over: 120 uses of 60 examples.

**Found by.** An independent tester of jobs and connectors.

**Cause.** The first fork took C for B with another transform, and so did not record B as dropped.

**Fix.** A fork records every source whose example it does not find, even if another takes over its position by its length.

**Cost.** A transform that one fork adds and the next removes looks just the same. That source now goes on where it was last read without the transform, and so repeats what was read with it. Forks that exist already keep their records.

**Test.** `tests/data/test_mixture_counts.py::test_a_source_goes_on_after_another_of_its_length_has_replaced_it`
