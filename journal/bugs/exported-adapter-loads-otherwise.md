# An exported adapter loaded with other scales, or only in part

Severity: wrong answer. Status: fixed.

**How it showed.** With overlapping keys in `alpha_pattern`, the loss was 2.49 against 2.71. The adapters of Laguna's shared experts did not load.

**Found by.** An independent tester of jobs and exports.

**Cause.** The export sorted the keys, and peft takes the first that matches. Loading renames `shared_expert.` by a pattern that also matches the new name.

**Fix.** Inner keys keep their order. A name that loading would spoil is written in the form that loads as itself. Of 199 types of model, only Laguna has one.

**Cost.** An older run has recorded sorted keys, until it is started again.

**Test.** `tests/integrations/test_exports.py::test_an_export_keeps_the_order_of_patterns_and_names_that_load`
