# The preflight's trials overwrote files that the job had open or mapped

Severity: lost work. Status: fixed.

**How it showed.** A hook logged a weight's norm to a `numpy.memmap` every 150 updates. A resume replaced the row of step 150 with the norm of a trial's miniature.

**Found by.** An independent tester of [the trials at late counts](optimizer-state-in-a-global.md). No release had this bug.

**Cause.** A trial's process gave up only the files that were open for writing alone.

**Fix.** It gets a copy of each file that is open for reading and writing, or can only read one of over 64 MB. Its mappings of files become private.

**Test.** `tests/preflight/test_hidden_state.py::test_a_trial_changes_no_file_that_the_job_has_open_or_mapped`.

**Cost.** Those copies. A process that the job has started is not confined, and still acts on what a trial sends it.
