# A frozen coordinator could commit or prune checkpoints after --from-save

Severity: lost work. Status: fixed.

**How it showed.** A review found it, and the documents told users to end every host first. The coordinator could commit a checkpoint whose shards
were gone, or delete one of the new run's.

**Cause.** Nothing in the store told an old coordinator that the run had gone back, or a reader that a manifest came too late.

**Fix.** A coordinator checks for a later timeline before each write and delete. One that freezes just after the check still makes that write, so no
single write can do harm: a manifest or receipt of an abandoned timeline does not count, and a later timeline's receipt holds a copy of the manifest.
Going back is decided by one write, and any process can finish moving the files.

**Test.** `tests/checkpoint/test_timelines.py::test_a_coordinator_that_wakes_at_any_point_harms_nothing`,
`tests/checkpoint/test_timelines.py::test_a_crash_at_any_point_leaves_the_run_either_gone_back_or_as_it_was`

**Cost.** One small read before each of a coordinator's writes and deletes. The checkpoint's shards are no longer read before going back, but when
workers load them. If they are damaged, the newer checkpoints are reinstated.
