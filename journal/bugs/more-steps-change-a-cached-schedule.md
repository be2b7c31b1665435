# A resume with more steps changed a schedule behind a cache or in a hook

Severity: wrong answer. Status: fixed.

**How it showed.** A weight in the loss warmed up over half of `steps`, behind `functools.cache`. A resume with twice the steps exited 0, and the run was neither job's.

**Found by.** An independent tester of jobs and connectors.

**Cause.** The description of a job's functions followed neither caches, nor `cached_property`, nor the hooks of a backward pass.

**Fix.** A second description follows them. It has keys of its own, so stored runs keep their hashes. A run that was begun without it has nothing to compare it with.

**Cost.** The preflight walks each layer's code once more.

**Test.** `tests/preflight/test_ordinary_jobs.py::test_a_schedule_that_follows_steps_changes_what_a_resume_compares`
