# An edit of a large data set goes unnoticed on a host that trains alone

Severity: wrong answer. Status: open.

**How it showed.** A data set or held-out set takes more than 5 s to load. One example is edited, and the only host resumes. It warns that it could not compare all the data, and trains or evaluates on the edit. Two hosts with the same wrong copy do the same.

**Cause.** A difference shows only against a record or another copy. There is no other copy, and the record had only samples and the latest steps' batches.

**Fix.** The held-out set is closed, since each evaluation reads all of it. Every step's record carries the hash that the first evaluation found, so it survives failovers and resumes. An evaluation with another hash is tried once more,
and then the run exits 2 without reporting it. Evaluations load into zeroed memory, so uninitialised padding does not count. After the job has failed, the set may be mended, as a small one may.

For an example of the training set that nobody has read, no fix is possible short of reading all of it: a run on the edited copy has made exactly the same observations as a run that was begun on that copy, for which these bits are right.
An edit of an example that has been trained on is another matter, since a later epoch then mixes two versions. An independent audit found a fix left to try for that. The history has each step's hash, so after its start a host could load
the first epoch's steps again in the background, and stop the run at a difference. That costs a second reading of the data for each start, and is not built.
A job that can afford it gets the same by checking its files' checksums in `job()`.

**Test.** `tests/coordinator/test_inputs.py::test_a_lone_host_refuses_an_edit_of_a_held_out_set_that_is_too_slow_to_hash_ahead`. For the training set, `tests/agent/test_data_check.py::test_an_edit_of_data_that_is_too_slow_to_hash_is_refused` is expected to fail.

**Cost.** About 1 ms for each held-out micro-batch, and `held_out` in decisions and in the history's steps. Keep a large training set read-only.
