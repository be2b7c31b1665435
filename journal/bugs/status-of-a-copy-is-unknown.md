# `status` said `unknown` and `live` of a copy of a live run

Severity: broken promise. Status: fixed.

**How it showed.** A directory was copied while its run was live. `status` of the copy said that a coordinator was still there, and might be training without checkpoints.

**Found by.** Its author, while fixing [`dead` for a run that lacks its store](status-calls-a-training-run-dead.md).

**Cause.** The copy's status names the original's coordinator and etcd, and nothing showed that this coordinator was writing elsewhere.

**Fix.** `status` looks for [the coordinator's pulse](fresh-copy-of-a-live-run.md) in etcd. If that lasts while the status stands still, the state is `dead`, and the detail says that this is a copy.

**Test.** `tests/agent/test_backups.py::test_so_is_one_that_was_made_since_the_last_checkpoint`

**Cost.** `status` of a copy takes 6 s longer. It still cannot know, and says `unknown`, if the original is frozen or lacks its store, or if etcd has TLS.
