# A resume accepts another setting that step 1 does not show

Severity: wrong answer. Status: fixed.

**How it showed.** A run went on with another `alpha` of Lookahead, or another `sliding_window` in its model's configuration. The export then had the first configuration.

**Found by.** An independent audit.

**Cause.** The fingerprint had the groups' settings, and the bits of one pass and one update.

**Fix.** It now also has a library's configuration, and the numbers that the job's optimizer code reads from attributes and closures.
Any other changed `--set` at first got only a warning, since it may move a folder, add epochs or mend a crash. But a new weight for a rare class passed too.
So the run now [pins every argument](../edited-resumes.md#pinning-what-the-user-wrote).

**Test.** `test_a_resume_notices_a_setting_that_acts_only_later` in `tests/forks/test_recipes.py`.
