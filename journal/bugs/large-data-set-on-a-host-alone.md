# An edit of a large data set goes unnoticed on a host that trains alone

Severity: wrong answer. Status: fixed.

**How it showed.** A data set or held-out set takes more than 5 s to load. One example is edited, and the only host resumes. It warns that it could not compare all the data, and trains or evaluates on the edit. Two hosts with the same wrong copy do the same.

**Found by.** An independent audit.

**Cause.** A difference shows only against a record or another copy. There is no other copy, and the record had only samples and the latest steps' batches.

**Fix.** Files and data in memory are [pinned by their contents](../pinned-data.md), so neither the size of the data set nor the number of hosts matters. Data from a server is outside the contract:
see the limits in `docs/data.md`. The rest of this page is what had been done and tried before. The five minutes of loading again are gone.

**Earlier fixes.** The held-out set is closed, since each evaluation reads all of it. Every step's record carries the hash that the first evaluation found, so it survives failovers and resumes. An evaluation with another hash is tried once more,
and then the run exits 2 without reporting it. Evaluations load into zeroed memory, so uninitialised padding does not count. After the job has failed, the set may be mended, as a small one may.

For an example of the training set that nobody has read, no fix is possible short of reading all of it: a run on the edited copy has made exactly the same observations as a run that was begun on that copy, for which these bits are right.

An edit of an example that has been trained on is another matter, since a later epoch then mixes two versions. If the job goes beyond its first epoch, a starting host now loads the recorded steps again until it has seen
every example, and is refused at a difference. It does so only at a pace that ends within 5 minutes, and not if the run has a live coordinator.

What is left is a data set that takes longer than that, and an edit while the run is live. Four ways were weighed:

- Reading all of it at each start, however long that takes. A run that is preempted more often than that would never train again.
- Reading it in the background. A difference could then show hours after the step that used it, when every checkpoint from before is deleted. That would cost the whole run, and not prevent the wrong step.
- Reading all of it only if a file's size, time or inode has changed. A host that downloads its copy at each start has new ones each time, so that is the first way again. An edit through a database or a server changes none.
- Recording a hash of each example in the first epoch, and comparing it when a later epoch reads that example. This was tried, and is not in use.

**The attempt.** A prototype kept those hashes in memory, around the real loader. It ran three epochs of 200 shuffled examples, in steps of 20, with and without an edit after the first epoch.
Another hash alone proves nothing, since each epoch has other seeds. So it then loaded (a) the example again with its first seed, (b) its whole first step again, to compare with that step's sum,
or (c) both in turn, and gave up comparing after one false alarm. The factors are the numbers of loads.

| data set | (a) | (b) | (c) |
|---|---|---|---|
| plain tensors | finds the edit | finds it | finds it |
| random augmentation | finds it, 1.7× | finds it, 14× | finds it, 1.7× |
| examples have a time that `collate` drops | **stops the sound job** | finds it, 14× | misses it |
| examples are indices, and `collate` reads the data | misses it | misses it | misses it |
| returns its own objects, with new noise | **changes the batch** | **changes the batch** | **changes the batch** |

So only (c) is safe, and only for examples without objects. With random crops it also misses an edit of a part that only the second epoch had read, unless every epoch loads all earlier epochs again.

That narrower check is possible, but the rest of it was not built. Its record takes 4 GB for a billion examples, so it must stay in the store to fit `--memory`, and follow `--retract`.
A step would then have to wait for the store, which none does today, or go unchecked while the store is away.

A job can check its files' checksums in `job()`.

**Test.** `tests/coordinator/test_inputs.py::test_a_lone_host_refuses_an_edit_of_a_held_out_set_that_is_too_slow_to_hash_ahead`. For the training set, `tests/data/test_start.py::test_an_edit_of_data_that_is_too_slow_to_hash_is_refused` and `tests/data/test_pinned_runs.py`.

**Cost.** About 1 ms for each held-out micro-batch, and `held_out` in decisions and in the history's steps. The pins' costs are in their own entry.
