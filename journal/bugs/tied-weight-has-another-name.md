# A tied weight reached `optimizer` under another name than in the plain loop

Severity: wrong answer. Status: fixed.

**How it showed.** With the head listed first in `tied`, the embedding got the head's weight decay.

**Cause.** The weight had the name of its first use, and `named_parameters` gives that of its earliest layer.

**Fix.** Revision 2 gives `optimizer` the name in the earliest layer. Checkpoints keep the other name.

**Test.** `tests/preflight/test_whole_optimizer.py::test_a_recipe_trains_as_in_the_plain_loop`, `tests/golden/test_older_runs.py`

**Cost.** An earlier run is refused if the name changes a setting.
