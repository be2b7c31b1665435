# Who needs the state from before an update

**Problem.** Two problems pulled against each other. Every worker wrote its whole state to a file before every update, for the sake of a stop in a long update:
110 ms or more of llama-12's step, and 3.5 s of 4.9 on a GPU. And with two replicas, 18 of 78 single losses cost a restore, since an update that two machines began needs both hashes.
The cure that was suggested for the second needed that very copy.

**Result.** Every worker copies all of its state, in idle time: see [whole copies again](#whole-copies-again). The run uses the copies to *undo* an update that has failed or lost its witness.
The next two sections describe what 0.4.0 did instead.

## When to copy everything

Each vote says whether its worker needs a copy, and the decision then has all workers make one, since one stage's copies are no whole step.

| case | why |
|---|---|
| A stage has two parties. | Either may be lost in the update. |
| The job's own code runs in the update. | It may hang on all replicas alike. |
| The last update took a twentieth of `--stop-timeout`. | The next may outlast a stop. |
| One rack has all of a stage's machines but one. | The rack may be lost in the update. |

## Shares

Otherwise we first made no copy at all, since two of three parties finish the update and confirm it. But then a stop [saved nothing](bugs/first-stall-of-all-holders-saves-nothing.md) if PyTorch's own optimizer stalled on all holders but one.

| option | verdict |
|---|---|
| Save the state of the one holder that has finished. | Nobody confirms its update. And if all stall, there is none. |
| Each holder updates one part of the layers last, once two others have finished that part. | It needs no copy. But a stall leaves some layers at one step and some at the next, which is no checkpoint. |
| One holder of each stage waits until all others have finished. | It starts the next step a whole update late, and the step waits for it. |
| Keep a copy of the block in progress, and let the stop finish the update. | Whatever stalled the update would stall that too. |
| **Each holder copies a share of the layer states.** | Chosen. A stalled worker's other threads still run, so its share can be written. |

We built only the last. A step's passes do not change the state, so a worker copies its share 2 MiB at a time wherever it would otherwise wait, and the rest before the update.
Another stage may still be in the last update then, so two files take turns. A GPU clones its share, or if that has no room, copies it to the host on a stream of its own.

On llama-12 a worker spends 37 to 40 ms of a step of 3,500 on its share, all of it in place of waiting. Against the same commit without shares, in three pairs on a quiet machine, the speed was 0.99, 1.02 and 0.92.
In the last pair the passes themselves took 9% longer, which no copy explains. No GPU was timed.

In a test with 20 holders, the one that had finished first wrote all of its unconfirmed step, and only then its share. It now turns to its share once it sees that no replica has contributed.

A copy now overwrites the last one's file, for 20 s, after which Linux would write it to disk. For 180 MiB that took 36 ms, against 100 to 690 ms for new pages, on a busy machine.
On a CPU the copy's share of a step does not grow with the stage, since both grow with the parameters.

### Two copies

With one copy of each layer state, a stop [saved nothing](bugs/lost-share-in-a-stalled-update.md) if one holder was lost while the others stalled. `bbf2f81a` needed only one holder of each stage.

| option | verdict |
|---|---|
| **Two holders on different machines copy each layer state.** | Chosen. A worker copies 2/n of its stage, so wide groups pay almost nothing. It outlasts one lost machine in every stage. |
| Every holder copies everything, in idle time. | It alone keeps all of the old promise. With three holders it cost 1 to 2%. But it does not shrink with the group, and its two files take twice a stage in `TMPDIR`, which a small host would have to write to its disk in every step. |
| Two copies for certain, and the rest as far as idle time lasts. | It has the same files, and a promise that depends on timing. Not built. |
| One holder keeps a parity of the others' shares. | It must read the whole stage, and still outlasts only one loss. Not built. |

These are speeds against `d14d9341`, which had one copy, in three pairs side by side on a quiet machine. All had the same bits.

| setting | copies | speed | ms of a step that copy in idle time | and before the update |
|---|---|---|---|---|
| llama-12 | two | 0.98, 1.00, 1.03 | 41 to 71, now 83 to 133 | 0 to 6, now 4 to 21 |
| local-12 | two | 1.01, 1.00, 1.01 | 10 to 13, now 18 to 23 | up to 1, now up to 2 |
| the Llama on three workers in one stage, with 24 examples a step | two | **0.92**, 1.03, 0.97 | 165 to 205, now 318 to 462 | 46 to 54, now 103 to 169 |
| | whole | 0.99, 0.99, 0.98 | 95 to 164, now 294 to 352 | 46 to 62, now 113 to 132 |

The last setting is the worst that we could think of: the narrowest group, no bubble and a short step. By the last column it loses about 2%.
Its runs with two copies shared the machine with llama-12 and those with whole copies with local-12, which is why the former look worse. No GPU was timed.

In a stop, each layer state's first holder writes it, and the second only if that has not done so in time. So the store gets no more than before.
[What is still lost](bugs/two-lost-shares-in-a-stalled-update.md) against `bbf2f81a` needs two lost machines in one stage.

## Whole copies again

Shares broke two promises: a stop [saved nothing](bugs/two-lost-shares-in-a-stalled-update.md) if two machines were lost in a stalled update, and the loss of two of three in any update cost a restore, although a holder was left.
Any fixed number of copies has the same flaw with one more loss, so we took the option that the table above had put aside. It measured 1 to 2% for three holders with no bubble, the width of llama-12's groups.
Pairs now copy in idle time too, where they used to copy after the decision.

We timed `1dd3865b` and `31c96014` alternately, with `benchmarks/local.py once`, and both jobs side by side on 32 virtual cores. All had the same bits.

| tokens/s, in three pairs | shares | whole copies |
|---|---|---|
| llama-12 | 1,176, 1,028, 1,070 | 1,036, 1,187, 1,237 |
| local-12 | 14,089, 12,729, 12,397 | 12,838, 15,275, 16,832 |
| seconds that the virtual cores waited for real ones | 233, 292, 298 | 280, 89, 26 |

The machine's other tenants decided these figures, so they show no gain, and cannot resolve 3%. The run with whole copies that waited about as long as two with shares was 1% below their mean on llama-12, and 2% above it on local-12. No wide group and no GPU was timed.

Later, `964d2d84` ran beside `d14d9341` on a quiet machine, by `benchmarks/local.py compare`, with the cores swapped in each pair. All runs passed `verify`, with the same bits.

| speed over `d14d9341`, in three pairs | each | geometric mean |
|---|---|---|
| local-12 | 0.983, 1.078, 0.956 | 1.00 |
| llama-12 | 0.966, 0.954, 1.019 | 0.98 |
| llama-12, with the copies patched out | 1.015, 1.025, 1.058 | 1.03 |

So both keep 97% on average, but three of the six pairs do not. **The whole copies take about 5% of llama-12:** 280 to 335 ms of a worker's step, against 41 to 55 ms for the shares. Most of that replaces waiting.
A worker of local-12 peaks at 574 MiB, against 504. It had 514 just before the last change to [the pages that an idle worker touches](the-start-on-real-hosts.md), which we suspect.
An earlier series in turns gave llama-12 1.07, 0.88 and 0.90, and local-12 1.09, 0.89 and 0.93, at `cd61903c`. There the new code had busier neighbours than the old, so we ran the pairs above.

**The price** is in wide groups, whose copy no longer shrinks with their width, and in `TMPDIR`: two files of a stage's size take turns. Without room for the second, the one file is overwritten after the decision.

**It deleted** the shares, `needs_whole_copies` with its four cases, the timing of updates, the rule for racks, `Vote.needs_earlier`, `Decision.keeps_earlier`, and the stop's own order for writing shares.

## One loss in a group of two

| option | verdict |
|---|---|
| One holder updates after the other. | The first has destroyed its state when the second dies. It needs a copy or a dry run anyway. |
| A dry run of the update before the decision, whose hashes the coordinator compares. | It needs no copy, and a loss would cost only a repair. But every step pays a second update and a round trip, and an optimizer of the job's own cannot be put back without building its layer again. |
| Layer by layer, with each hash exchanged before the next layer. | It needs one layer's copy. But the survivor holds a mix of two steps, which every rule about states would have to learn. |
| The copy lives in the gradient sums, which are dead after the decision. | They have 8 or 12 bytes a parameter, and the next step would have to wait for the agreement. |
| Another machine repeats the update from the copy and the summed gradient. | The gradient must be kept too, and sent with the state. With only two machines there is nobody to ask. |
| **All workers go back one step, from their own copies.** | Chosen. It is a restore from a checkpoint that is one step old and local, so no rule about evidence changes. |

We reasoned about the first five, and built none of them. The step is computed again in a new layout, with a witness where memory allows, exactly as after a restore.
One accidental guard is gone: a restore made the survivor reproduce the steps since the checkpoint, which would have exposed a machine that had turned bad in just that step.

The order has no state on the coordinator. A successor that finds a half-undone step completes the undo. A tie still costs a restore.

## What it showed

`tests/coordinator/single_losses.py` killed 42 and froze 58 workers at random moments, in two stages of two machines. 24 took the coordinator along.
There were 13 undone steps, no restore, and the reference's bits. Two earlier attempts ended in mistakes of the new test itself: a wait that could not end, and a reference run that was too long.
1,400 seeds of the simulation passed its new check. Leaving out the copy took about 300 ms from llama-12's step ([one-sweep.md](one-sweep.md#what-it-gained)).

A frozen partner is still awaited until its eviction, since it may wake with its hashes, and an undo costs a whole step.
