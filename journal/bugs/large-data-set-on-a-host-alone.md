# An edit of a large data set goes unnoticed on a host that trains alone

Severity: wrong answer. Status: open.

**How it showed.** A data set or held-out set takes more than 5 s to load. One example is edited, and the only host resumes. It warns that it could not compare all the data, and trains or evaluates on the edit. Two hosts with the same wrong copy do the same.

**Cause.** A difference shows only against a record or another copy. There is no other copy, and the record has only samples and the latest steps' batches.

**Fix.** For an example that nobody has read, none is possible: a run on the edited copy has made exactly the same observations as a run that was begun on that copy, for which these bits are right. Only reading every example before step 1 would tell them apart, and a data set may be far too large for that, or endless. A hash of each example that was read would not serve a later epoch either, since its random augmentation is then another. The held-out set could be closed, since each evaluation reads all of it: record its hashes at the first evaluation, and compare them at each later one. That needs a record that survives a failover, and that allows for uninitialised padding. It was not attempted, for lack of time.

**Test.** `tests/agent/test_data_check.py::test_an_edit_of_data_that_is_too_slow_to_hash_is_refused` is expected to fail.

**Cost.** Keep a large data set read-only, or check its checksums in `job()`.
