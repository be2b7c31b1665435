# No run could start in a full store

Severity: broken promise. Status: fixed.

**How it showed.** A resume waited for a minute, and exited 2 since it could not append to the ledger. A live run would have made room.

**Found by.** An independent tester of the operator's tools.

**Cause.** Only a coordinator made room, and there is none before the launch.

**Fix.** A host that is about to launch does the same. It deletes old evidence, and after 10 s also unfinished attempts, and the fourth checkpoint of a run without `--keep-saves`.

**Cost.** As for a live run. `--from-save` makes no room for its own entry, since the checkpoint that it names might go.

**Test.** `tests/agent/test_room_to_launch.py`
