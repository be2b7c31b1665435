# An edited metric could take a term out of the loss

Severity: wrong answer. Status: fixed.

**How it showed.** A resume changed `z = terms["z"]` to `z = terms.pop("z")` before `return sum(terms.values()), ...`. The term was 0 in step 1. The run trained on with another loss, and `verify` passed.

**Found by.** An independent tester of the core.

**Cause.** An assignment before the `return` counted as a metric unless it changed a tensor in place. Containers and called functions were not looked at.

**Fix.** `preflight/texts/mutations.py` follows the variables that the total needs through aliases and the module's functions. An assignment that changes one is pinned, and so is one that gives such a container to another module. A stored pin that was cut otherwise is compared by its stricter form, so an unedited job resumes.

**Cost.** A metric's assignment that hands the loss's terms to another module can no longer be edited. A pin of 28b91a1f has left such a statement out, so its removal is noticed only after one resume.

**Test.** `tests/preflight/test_compared_settings.py::test_a_metric_that_changes_the_terms_is_part_of_the_loss`, and the two tests after it.
