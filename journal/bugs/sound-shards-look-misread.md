# Sound shards with a fixed pattern are refused, and their stored run then needs a fork

Severity: broken promise. Status: fixed.

**How it showed.** Bytes of lines such as `123+456=579`, and the ids of a table of numbers, seem to be wider ids. A new run takes `trust_dtype=True`. A stored run's resume refuses that as a change of the job's code.

**Found by.** An independent tester of [the check of the type](token-shards-misread-ids.md).

**Cause.** In such data every other token really is drawn differently. The argument is part of the pinned code, unlike `unpinned` and `unchecked`.

**Fix.** Bytes without control characters are a text. And every other token counts as the upper half of a wider id only if it is often zero, or as part of a float if it looks like an exponent. A comma is neither.
Other patterns, such as states and actions in turn, really are wider ids too, and need `trust_dtype=True`. That argument is no longer part of the pinned code, so a stored run resumes with it.

**Test.** `test_lines_of_one_form_are_tokens`, `test_a_table_of_numbers_is_tokens` and `test_a_stored_run_resumes_once_it_is_told_to_trust_its_shards` in `tests/data/test_token_widths.py`
