# A filtered held-out `Mixture` evaluated other examples

Severity: wrong answer. Status: fixed.

**How it showed.** The job chose indices by reading the mixture, and put them in a `Subset`. Half of the evaluated examples failed its filter.

**Found by.** An independent tester of jobs and exports.

**Cause.** In `job()` an index goes by the weights. Within a wrapper it goes by the order that has each example once.

**Fix.** A wrapper is refused if it reads an index at which the job has seen another example. Giving `job()` the wrapper's order would silently drop the weights of a job that copies examples from its mixture.

**Cost.** Such a job must filter the mixture's sources.

**Test.** `tests/data/test_mixture_counts.py::test_indices_that_a_filter_has_chosen_never_give_other_examples`
