# More `steps` changed a loss that read them from a configuration object

Severity: wrong answer. Status: fixed.

**How it showed.** A loss switched at half of `config["steps"]`. With ConfigParser, OmegaConf or a ChainMap, a resume with more steps was accepted.

**Found by.** An independent tester of jobs and connectors.

**Cause.** The hash of what a function holds looked only into dictionaries.

**Fix.** It asks any library's mapping for the keys that the job's code names. Open files and tables are left out.

**Cost.** None.

**Test.** `tests/preflight/test_ordinary_jobs.py::test_a_schedule_that_follows_steps_changes_what_a_resume_compares`
