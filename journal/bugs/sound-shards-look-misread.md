# Sound shards with a fixed pattern are refused, and their stored run then needs a fork

Severity: broken promise. Status: open.

**How it showed.** Bytes of lines such as `123+456=579`, and the ids of a table of numbers, seem to be wider ids. A new run takes `trust_dtype=True`. A stored run's resume refuses that as a change of the job's code.

**Found by.** An independent tester of [the check of the type](token-shards-misread-ids.md).

**Cause.** In such data every other token really is drawn differently. The argument is part of the pinned code, unlike `unpinned` and `unchecked`.

**Fix.** None yet. Left to try: leave that argument out of the pinned code, as those two fields are.

**Test.** `tests/data/test_token_widths.py::test_lines_of_one_form_are_tokens` is expected to fail.
