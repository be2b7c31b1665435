# An old copy resumed after a new token, an emptied etcd or a going back

Severity: lost work. Status: fixed.

**How it showed.** A run was moved and went on. A start at the old path then trained from the old step, and the real run was refused afterwards.

**Found by.** Independent testers of the operator's tools.

**Cause.** etcd's entry and the host's note counted only with their token. The note was found only by its path. And a lone host's run gave way to any copy with a higher step.

**Fix.** An entry that another token has signed still refuses an older copy of its run. A host also keeps its note by the run's id, whatever the token. Copies are ranked by timeline first.

**Cost.** A second small file with each note. Whoever can write to etcd can make a start need `--forget-run`. Notes of 0.3.0 count only against a changed mount, until the next start replaces them.

**Test.** `tests/agent/test_last_entry.py::test_an_old_copy_is_refused_with_any_token_and_at_any_path`, `tests/agent/test_last_entry.py::test_an_old_copy_does_not_displace_a_lone_host_that_has_gone_back`.
