# A worker that received frozen layers held them twice, and ran out of memory

Severity: lost work. Status: fixed.

**How it showed.** Under a limit on each process, a host that was told to leave could not hand over to an equal one. Both exited 1, and nothing was saved. A
restarted worker could never rejoin.

**Cause.** A worker built all of its layers while its peers sent all of their state at once. A restore read a whole layer state beside the built one.

**Fix.** The receiver asks for one layer state at a time (`worker/hand_over.py`). Frozen parameters and buffers are written in place, piece by piece, from a
peer or from a checkpoint.

**Test.** `tests/worker/test_full_workers.py::test_a_host_that_is_full_of_frozen_layers_hands_them_over`, and the two tests before it

**Cost.** A move no longer overlaps with the building of layers, and takes a round trip for each layer state.
