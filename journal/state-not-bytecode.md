# A layer compares state, and does not guess from bytecode

**The problem.** Three rounds of tests each found more [modules that trained wrongly on a late branch](bugs/late-branches-train-another-model.md), and each find got a special case.
The cases had one cause: the code listed the writes that it knew, from `STORE_ATTR` and the names of a few methods, and took every other write for none.

**The result.** Four rules for every pass, beside the comparison with the untouched module before step 1.

| rule | where |
|---|---|
| What a layer lacks cannot be read. A refusal that the model's code catches is raised again when the pass ends. | `unknown.py`, `values.py`, `shell.py` |
| All that the model and a call's arguments lead to is compared around the call. A change that a later layer could read is logged by its path, hidden, or refused. | `reach.py`, `changes.py`, `roles.py`, `hidden.py` |
| `forward` always runs. What it has changed when it is cut short is undone, and the last layer checks that this was meant. | `undoing.py`, `backward_reads.py`, `generators.py` |
| If `forward` may take a new branch, a layer passes on every value that it can still reach. | `passing.py` |

**What the rules deleted.** `shortcut.py`, and `attributes.py` with `assignable`, `may_prepare`, `Shared` and their readers of instructions. Also `_make_watched`, `_settings`, and the preflight's second attempt without a shortcut.
The package did not get shorter, since it now carries what it used to drop or refuse.

## The log must depend only on the batch

A first trial put every observed change into the log. It passed in one process, but cannot work: a cache that fills at first use changes in one worker's pass and not in the spot checker's, and a count differs in each.
The log is a layer's output, so a sound run would have failed its checks.

| option | verdict |
|---|---|
| Undo every change after each pass | Not built. The log would be pure, but a block with a running mean would train another model in silence, where the checks now refuse it. |
| Keep the notes on changes out of all comparisons | Not built. The spot checks and many checks of the preflight compare outputs, and what they skip is unchecked. |
| **Roles from the trial, and undo only late changes that are logged** | Chosen. A count, a time or a cache shows on the first batch, and is hidden or ignored from then on. |

A late change of a block's private attribute, without a gradient, is ignored unless the code around the blocks has that attribute's name. Only names are read, not instructions.
A late fraction may be a time, so later layers get an `Unknown` for it, which can be summed and printed but cannot touch a tensor.
Whatever is undone is hidden in the next pass until that sets it again. So a block that relied on it is refused.

## Undoing `forward`

To undo only the block's attributes breaks a common cache: `forward` notes the length in its own attribute, gives the blocks a table, and never does so again. So all of its changes are undone together,
apart from the places that were still changed at the end of the trial. A late change that was meant to stay would then be lost in silence. But the last layer runs all of `forward` and undoes nothing, so it has the plain loop's history.
It compares the numbers among each call's arguments, and each block's late settings, with those in the log.

We also considered running `forward` to its end on stand-ins. Later results have unknown shapes, and its logging would print the trial's values.

## What is passed on

| option | verdict |
|---|---|
| Always all that is reachable | Not built. nanoGPT's embeddings would travel to the last stage in every pass. |
| Liveness, from bytecode | Not built. It is one more reader of instructions. |
| More trials, at later steps | Not built. A padded batch may come at any step. |
| **All that is reachable, if `forward` asks for the step or for a tensor's value after the cut, or if the log has left the trial's path** | Chosen. |

The trial's own micro-batch at step 1 passes on nothing more. Stored runs pin that pass, and for 56 ordinary modules it has the same tensors as in 0.4.0. Six runs of 0.4.0 were resumed to confirm it.
Two kinds of value are left out, and a later use of one stops the run: a large one that a block has put into its argument and the trial never read, such as a cache of keys and values, and a view of a value that goes on anyway.

A module that asks for the step, or branches by chance, is also tried at steps 2 to 4. If one goes through the blocks again, as self-conditioning does, that round gets layers too.

## What it costs

`benchmarks/whole_module.py --pairs 1 --workers 12` ran on 32 idle cores, before the rules (`9316f666`) and after them (`2e77cee3`) alternately. Its GPT has blocks of width 128, which is the worst case.

| | before | after |
|---|---|---|
| the module's step over that of the cut by hand | 0.92, 1.01, 1.03 | **1.40, 1.40, 1.35** |
| seconds until step 1 | 18.1, 14.0, 13.3 | 18.9, 16.7, 16.1 |

The cost does not depend on a block's width. In one process on a busy machine, a middle layer's pass took 3 ms longer in a model of 12 blocks, and 6 ms longer with 32. Jobs with `layers` or `CausalLM` pay nothing.
About half of it is the comparison, which covers the whole model four times in a pass. A stage's layers now [share one replay](shared-replay.md).

## The fuzzer

`python -m tests.job_fuzzer --modules` trains each module with `reference`, every tenth also on three stages, and compares both with the untouched module in a plain loop. A quarter have a trap, and may be refused.
On a busy machine there was time for 800 modules (seeds 500 to 1299, at `e76efb5a`), not the 2,000 of `make fuzz`. None was silently wrong. Of the 605 without a trap, 600 trained.

| refused although sound | modules | now |
|---|---|---|
| A late view of a tensor that goes on anyway (seed 872, and probably 1058) | 2 | Still refused. |
| The description of a layer read a stand-in that a pass had left in a shared object (1136 and 1225) | 2 | Fixed. |
| Losses that only evaluations leave in a container, which `forward` reads by another path (1060). Only the comparison saw that. | 1 | Fixed. |

About 500 earlier modules, on earlier commits, found the first mistakes below.

## Stored runs

A stored run's fingerprint has only step 1. So `older_cuts.py` stops it, and names the fork, at the first pass that does something which the old layers lost.
It errs towards the fork: a hook that only logs activations with their gradient, in a `forward` that asks for the step, counts too.

## Wrong guesses

The fuzzer found the first four, and an independent tester, a model, the others.

- **A number in a shared object is a meter.** One that only the first block writes is a message, and was lost. It is now hidden from later blocks too.
- **A block can read whatever it leads to.** With a callback it leads to the whole model, so each number that `forward` kept for a log was refused.
- **The order of a call's changes is the same everywhere.** Containers that had been empty came last only in a worker's first such pass. Only the fuzzer's repeat with new layers showed that.
- **An attribute that had a tensor in the trial always gets one.** It may be `None`, and was hidden then.
- **All that changes beside a growing table is a cache.** That undid a lasting setting in silence, and refused a table that shrinks. Now only a table whose old part is unchanged is exempt, with the numbers that equal its sizes.
- **Only numbers carry `forward`'s own lasting changes to a call.** A mask that is set in one step was undone in silence. The last layer now notes each use of what an earlier pass has left.
- **A `ContextVar` is a global.** transformers collects its hidden states in one. It now counts as an argument, so `output_hidden_states` and `output_router_logits` train.

## What remains

- A number that one block leaves in a global for another is not seen here, as with `layers`. A value in a queue, or a number that every block writes, [stops the run](bugs/block-leaves-a-value-unseen.md).
- A branch that first calls the blocks more often after step 4, or goes by a shape alone to a value that was dropped, stops the run.
- Of a container of over 512 items, only new tensors with a gradient are noticed.
