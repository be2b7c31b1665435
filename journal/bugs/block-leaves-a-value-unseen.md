# A late value in a queue, or in a number that every block writes, does not reach later layers

Severity: wrong results. Status: open.

**How it showed.** For a rare batch, each block puts a loss into a `queue.Queue` that `forward` sums. Or each block notes a number in an object that all share, and for a rare batch computes with the one before. The run exits 0 with other losses.
The comparison before step 1 refuses both if one of its batches takes that branch.

**Found by.** Reading the code of [the rules](../state-not-bytecode.md).

**Cause.** A layer does not watch Python's own objects, other than its containers. And a number that all blocks write is taken for a meter, of which each layer may have its own.

**Fix.** None yet. Another thread may be emptying a queue, so neither undoing nor hiding its items is safe. Hiding the number from later blocks would refuse every shared meter that keeps a maximum, or prints each tenth count.
Left to try: refuse a late tensor with a gradient in any object that `gc.get_referents` reaches, and follow the number with `value_flow.py`.

**Test.** `tests/cutting/test_late_branches.py::test_a_late_value_that_no_layer_watches_is_carried_or_refused` is expected to fail.
