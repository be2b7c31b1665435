# An edit of a large data set goes unnoticed on a host that trains alone

Severity: wrong answer. Status: cannot be fixed.

**How it showed.** A data set or held-out set takes more than 5 s to load. One example is edited, and the only host resumes. It warns that it could not compare all the data, and trains or evaluates on the edit. Two hosts with the same wrong copy do the same.

**Cause.** A difference shows only against a record or another copy. There is no other copy, and the record had only samples and the latest steps' batches.

**Fix.** The held-out set is closed, since each evaluation reads all of it. Every step's record carries the hash that the first evaluation found, so it survives failovers and resumes. An evaluation with another hash is tried once more,
and then the run exits 2 without reporting it. Evaluations load into zeroed memory, so uninitialised padding does not count. After the job has failed, the set may be mended, as a small one may.

For the training set no fix is possible short of reading all of it. For an example that nobody has read, a run on the edited copy has made exactly the same observations as a run that was begun on that copy, for which these bits are right.
A hash of each example that was read would not serve a later epoch, since its random augmentation is then another: only loading the whole first epoch again at every start would. A data set may be far too large for either, or endless.
A job that can afford it gets the same by checking its files' checksums in `job()`.

**Test.** `tests/coordinator/test_inputs.py::test_a_lone_host_refuses_an_edit_of_a_held_out_set_that_is_too_slow_to_hash_ahead`. For the training set, `tests/agent/test_data_check.py::test_an_edit_of_data_that_is_too_slow_to_hash_is_refused` is expected to fail.

**Cost.** About 1 ms for each held-out micro-batch, and `held_out` in decisions and in the history's steps. Keep a large training set read-only.
