# A `model` trained differently from the module, on a branch that the first micro-batch skipped

Severity: wrong results. Status: fixed.

**How it showed.** Each of these exited 0 with other losses than the plain loop's.

| the module | what the run did |
|---|---|
| It returns its labels in an object, or gives its blocks a late padding mask in an object or an attribute. | It computed with zeros, or later stopped. |
| After a warm-up a block leaves a loss by a helper function, a callback, a hook, `+=` or an `OrderedDict`. Or it leaves a tensor for later blocks in an object that they share. | It dropped that. |
| `forward` sets its blocks up by a method, or hooks them for one pass. | A block kept another batch's setting. |
| `forward` puts a switch back or removes a hook after the blocks, or sets a gradient hook's factor there. | Those lines never ran in the block's layer. |
| `forward` restores the state of PyTorch's generator. | The masks were not repeated. |
| `forward` has an `except Exception`. | It swallowed the refusal. |
| A reentrant checkpoint follows a frozen embedding. | It trained blocks to which PyTorch gives no gradient. |

**Found by.** An independent tester, a model.

**Cause.** What a block may write, and whether `forward` prepares anything, were guessed from bytecode. What the guess missed counted as absent.

**Fix.** [A layer compares state around each call](../state-not-bytecode.md), always runs `forward`, and passes on what a later branch can reach. All of the above now train as their plain loops do,
except for three that are refused before a wrong step: a restored generator, a hook's late factor, and an `after_step` that reads another layer's weight.

**Cost.** Every pass replays `forward` and compares the model's objects. The journal entry has the times.

**Test.** `tests/cutting/test_late_branches.py`, and `tests/cutting/test_ordinary.py` for what must not be refused.
