# Who needs the state from before an update

**Problem.** Two problems pulled against each other. Every worker wrote its whole state to a file before every update, for the sake of a stop in a long update:
110 ms or more of llama-12's step, and 3.5 s of 4.9 on a GPU. And with two replicas, 18 of 78 single losses cost a restore, since an update that two machines began needs both hashes.
The cure that was suggested for the second needed that very copy.

**Result.** Usually each layer state is copied once, by one of its holders and in idle time. All workers copy everything only if one lost host could leave a stage without a confirmed state. The run then uses the copies to *undo* an update that has lost its witness.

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

What is still lost against `fd492f3f`: a stop while one holder's process is dead or frozen and all others but one have stalled.

A copy now overwrites the last one's file, for 20 s, after which Linux would write it to disk. For 180 MiB that took 36 ms, against 100 to 690 ms for new pages, on a busy machine.
On a CPU the copy's share of a step does not grow with the stage, since both grow with the parameters.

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
