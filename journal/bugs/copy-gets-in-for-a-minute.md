# A copy that had slipped in trained along for a minute, and ended the original

Severity: lost work. Status: fixed.

**How it showed.** A host with a fresh copy started while the original was paused. Its worker wrote shards to the copy, and both hosts exited 1 with 417 steps unsaved.

**Found by.** An independent tester of [the fix](cached-mount-looks-like-a-backup.md). No release had this bug.

**Cause.** A host that had already started waited a minute for its mount's cache, with its workers in the layout.

**Fix.** That part of the fix was undone: it exits at the first doubt.

[Launches](../launches.md) have since replaced that code.

**Test.** `tests/agent/test_launch_search.py::test_a_copy_that_lacks_nothing_is_kept_out`.

**Cost.** [A sound host with a slow cache can be refused](cached-mount-of-an-early-host.md).
