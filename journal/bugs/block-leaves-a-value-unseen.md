# A late value in a queue, or in a number that every block writes, does not reach later layers

Severity: wrong results. Status: fixed.

**How it showed.** For a rare batch, each block puts a loss into a `queue.Queue` that `forward` sums. Or each block notes a number in an object that all share, and for a rare batch computes with the one before. The run exits 0 with other losses.
The comparison before step 1 refuses both if one of its batches takes that branch.

**Found by.** Reading the code of [the rules](../state-not-bytecode.md).

**Cause.** A layer does not watch Python's own objects, other than its containers. And a number that all blocks write is taken for a meter, of which each layer may have its own.

**Fix.** Neither counts as unchanged or harmless without evidence.

- `cutting/opaque.py` reads each object that the walk cannot follow as the garbage collector does, before and after a call. That covers queues, generators and containers of over 512 items, in the model and among the arguments.
  The run stops if such an object has gained a tensor with a gradient, or a queue anything at all, and later code could read it. A queue that no pass takes from is a log, and stays allowed.
  Carrying the items would race with a thread that empties the queue, and the log must depend only on the batch.
- The trial notes all that each block leaves, in attributes, dictionaries and lists. `preflight/cuts.py` asks `value_flow.py` which of those attributes can reach a result, also through an `if`.
  Later blocks get an `Unknown` for these, so the run stops at the pass that uses one. A meter that keeps a maximum, or prints each tenth count, stays visible.
  To refuse at the start would also refuse a block that sets a shared number and then reads its own.

The same mistake was in more places: a number in a shared dictionary or list, a shared tensor without a gradient, a sum that the blocks keep in place, and a block that reads its neighbour's attribute.

**Cost.** One more trial at the start, if a block changes anything. Each opaque object costs a call some time: 74 microseconds for a queue.

**Not covered,** by reading: a number that a block writes into a `bytearray`, a file or an array beyond 64 KiB. `forward` would have to reset it, and only a rare batch read it.

**Test.** In `tests/cutting/test_late_branches.py`: `test_a_late_value_in_an_object_that_no_layer_can_pass_on_stops_the_run` and `test_a_late_use_of_what_an_earlier_block_has_noted_stops_the_run`.
"keeps a peak" in `tests/jobs/ordinary.py` must still train.

**A bug of the fix.** An independent tester, a model, showed that a block which only logged to a queue was refused if it also called any `dict.get`. A queue now counts as a log if each use of its name in the source puts or drops an item.
