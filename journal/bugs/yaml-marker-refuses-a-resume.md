# `---` at the top of a YAML file refused a resume

Severity: broken promise. Status: fixed.

**How it showed.** A resume exited 2 after that line was added to the job's settings.

**Found by.** An independent tester of jobs and connectors.

**Cause.** The marker was pinned as a word of the file.

**Fix.** A first `---` and a last `...` count as formatting. A marker between two documents stays pinned.

**Cost.** A run that has pinned such a marker must be resumed once before its file is reformatted.

**Test.** `tests/preflight/test_texts.py::test_only_the_formatting_of_settings_is_left_out`
