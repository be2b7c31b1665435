# Groups from a configuration made all optimizers train one layer

Severity: wrong answer. Status: fixed.

**How it showed.** `optimizer` filled `params` into dictionaries of the job's configuration. `reference` exited 0 with losses that were 150% off.

**Found by.** An independent tester of jobs and connectors.

**Cause.** PyTorch keeps the dictionaries that it is given, so every layer's optimizer had the parameters of the layer that was built last.

**Fix.** A stock optimizer gets copies of its groups, and the job's dictionaries lose the defaults that PyTorch added. The job's own optimizers keep their dictionaries, since their code may hold them too. Such a job [is refused](own-optimizer-with-configured-groups.md).

An independent reader found that copying every group cut off a handle that the job had kept in an attribute of the optimizer. Such a group is now copied only if `optimizer` can still reach it after the call.

**Cost.** None that shows.

**Test.** `tests/preflight/test_ordinary_jobs.py::test_groups_may_come_from_a_configuration`
