# A bug that hits hundreds of workers is retried for ever

Severity: crash or hang. Status: fixed.

**How it showed.** With 1,024 workers that all raised, hung, crashed or tied, no number of attempts failed the job. One error on every host also erased the doubt about a host with wrong updates. Choosing whom to leave out took 2.3 s for 4,096 workers, and is done at every step.

**Cause.** The record of blame kept the last 256 faults, and carried 64 through a failover. One attempt filled it. The planner was asked once for each suspect.

**Fix.** An attempt that hit many workers gives up its surplus before an older attempt is forgotten. Suspects are tried all at once, and then by halves, which takes 0.02 s. The verdicts take one pass over the record.

**Test.** `tests/coordinator/test_blame.py::test_a_bug_that_hits_every_worker_of_a_large_run_fails_the_job`, `tests/coordinator/test_blame.py::test_an_error_on_every_host_does_not_crowd_out_the_doubt_about_one`, `tests/coordinator/test_blame.py::test_leaving_out_hundreds_of_hosts_takes_few_questions_to_the_planner`

**Cost.** None.
