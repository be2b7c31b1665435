# A stop saved nothing if the coordinator was gone and etcd was away

Severity: lost work. Status: fixed.

**How it showed.** etcd and the coordinator were killed, and then the host got SIGTERM. Its workers held the whole state, and it exited with only a warning.

**Cause.** Only a coordinator can commit a checkpoint, and only etcd could elect one.

**Fix.** A host that is stopping with unsaved steps stands in the store instead, by creating `stops/GENERATION.json` for the lost coordinator. Every host that has lost that coordinator and etcd follows the winner, which writes one checkpoint and computes no step. A rival is harmless, as any rival is.

An independent audit showed that hosts which had last followed different coordinators did not find each other, and saved nothing. A host without etcd now takes a later coordinator from the status: it follows that one if it is alive, and otherwise looks for its successor (`tests/agent/test_stopping.py::test_a_stop_without_etcd_checkpoints_although_a_host_has_missed_an_election`).

**Since then.** [Emergency checkpoints](../emergency-checkpoints.md) have replaced that fix.

**Test.** `tests/agent/test_stopping.py::test_a_stop_checkpoints_although_the_coordinator_and_etcd_are_gone`, with one host or two, stopped together or in turn.

**Cost.** Such a stop can take two deadlines longer. A host that has neither a coordinator nor etcd reads the status once a deadline. It cannot learn of a coordinator that died before it wrote a status.
