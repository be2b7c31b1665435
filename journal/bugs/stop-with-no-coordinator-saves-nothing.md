# A stop saved nothing if the coordinator was gone and etcd was away

Severity: lost work. Status: fixed.

**How it showed.** etcd and the coordinator were killed, and then the host got SIGTERM. Its workers held the whole state, and it exited with only a warning.

**Cause.** Only a coordinator can commit a checkpoint, and only etcd could elect one.

**Fix.** A host that is stopping with unsaved steps stands in the store instead, by creating `stops/GENERATION.json` for the lost coordinator. Every host that has lost that coordinator and etcd follows the winner, which writes one checkpoint and computes no step. A rival is harmless, as any rival is.

**Test.** `tests/agent/test_stopping.py::test_a_stop_checkpoints_although_the_coordinator_and_etcd_are_gone`, with one host or two, stopped together or in turn.

**Cost.** Such a stop can take two deadlines longer. Hosts that last followed different coordinators do not find each other in this way.
