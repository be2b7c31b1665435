# A pass leaves nothing behind that a later pass acts on

No checkpoint holds what a pass leaves in a layer, the loss or `collate`, and each worker has its own. Three mechanisms dealt with that case by case:
trials with false counts in a confined process, a warning for the counts that those trials cleared, and twins of layers for evaluations.
They missed a hash of a count, a generator that changes few batches, an enum, a flag in the loss, and any flag after a restore. Now the job is refused, unless the value can be seen to go only into logs.

| option | result |
|---|---|
| Refuse whatever a pass changes. | The simplest. It refuses every layer that counts its calls for a log, and every `AverageMeter`. |
| Keep the trials, and refuse instead of warning. | The same, since every count that changes got the warning. |
| Run the pass with an opaque number, and force each branch both ways. | Not built. It needs the confinement, `json.dumps` and trackers raise on such a number, and a hash of its text still escapes. |
| **Read the code of the pass, and follow the value.** | Chosen. No made-up value reaches the job's logs, and a branch that is taken once in a million calls counts like any other. |

`preflight/checks/leftovers.py` finds what a repeated pass changes. A cache does not change then, so it needs no exemption. `value_flow.py` follows those values by name, which errs towards refusing:
a list whose last item the same pass reads back is refused, and the trials accepted it. `Job.unchecked` is the way on, and is no part of the pinned code, so a resume takes it.
We guessed that attribute names would rarely collide. The first meter that we tried had a `sum` and a `mean`, as tensors have, so calls of a tensor's methods are told apart.
An independent tester then found five counts that the trials had refused and the first reading missed: in a namespace, a thread's locals or a scheduler, and steering a change of a view or `inplace=True`.
It also found four refusals of mere logging. So the reading follows views, tells classes apart, and counts a library's object as changed with its attributes.

**Deleting the trials was a mistake.** Two more rounds of the tester's layers found five and then two counts that the trials had refused and the reading missed, and one such run ended with wrong bits and status 0.
A list of the ways in which Python changes a value will not end. So the trials and their confinement are back, and run after the reading, for the layers that count. That keeps 450 lines, and two mechanisms for one rule.
A job that declared anything `unchecked` at first got only the reading, so one layer's log count hid another's count that acted through a view. Now the numbers with other names are still tried.

## Values that are set from the step

Reading cannot tell `self.hard = True` under an `if` from a cache that is keyed by the step. So if `current_step()` reaches an attribute or a global that a result depends on, the layer is run at steps all over the run,
and at those that its code names, in rising order and then, built anew, in falling order. Each step must give the same outputs, gradients and evaluation. A layer that only computes with the step gets one more pass.

A declared flag must still evaluate correctly, or an older run could not go on. Evaluating before the next step's passes failed for that: the flag made the gradients outgrow their scales, and the step's second attempt evaluated after the first one's passes.
So an evaluation begins with the declared attributes as they were built, as a new worker would.

## Gradients that a rare input adds

| option | result |
|---|---|
| Try every pass that has a hook or an autograd function. | Three times the CPU for a hand-written Swish, [as measured before](bugs/gradient-that-a-rare-input-adds.md). |
| Call only the hook or `backward` again, with zeros. | Not built. A `backward` that works in place on its saved tensors would corrupt the real gradient, and activation checkpointing unpacks those only once. |
| **Read the code. Try every pass only if it is not seen to give zero for zero.** | Chosen: `added_gradients.py`. Products with the gradient, such as Swish, masks and clipping, cost nothing after the first pass. |

## What remains

A count that only a C library keeps, and a value that changes only for an input which the preflight does not meet. The spot checks may find those.
