# Two rare changes by a cut module reach no other layer

Severity: wrong results. Status: open.

**How it showed.** Each gives other gradients than the plain loop, with exit 0, if only a rare batch takes its branch.

- A block leaves a number in a `bytearray` for the next, and `forward` resets it. By reading, a file or an array beyond 64 KiB does the same.
- A block checkpoints its own body with an object, which `forward` then changes for the next block. The plain loop recomputes with the last value, which is hardly what its author meant. Each layer here recomputes with its own.

**Found by.** The first by reading [an earlier fix](block-leaves-a-value-unseen.md), and the second by an independent tester. `4148adbd` has both.

**Cause.** The walk of a block's state does not look into such memory. And no layer sees what `forward` does after its own call.

**Fix.** None was tried. Compare such memory by a hash. Refuse a change of an object that a backward pass may still read.

**Test.** `tests/cutting/test_late_branches.py::test_a_late_number_in_raw_memory_is_carried_or_refused` is expected to fail. The second case has no test.

**Cost.** Pass such values as arguments and results.
