# A check that could not run refuses the job

The preflight ignored an error of the job's in over thirty places, mostly [without a word](bugs/failed-check-counts-as-passed.md). One error after the made-up update skipped four checks at once.

| option | result |
|---|---|
| Refuse at each of those places. | Not built. Many are no skipped check: a bad example must fail in its own step, and a later step need not suit the inputs of the first. |
| Refuse only once step 1 has run without that error. | Not built. It needs a way from the preflight to the vote, and gains only another exit status. |
| **Try again, then try another way, and then refuse.** | Chosen. `unchecked` takes the check's name. |

| check | another way |
|---|---|
| of counts, overlap and added gradients, after the update | a new build, without the update |
| of hooks on weights | sparse gradients, or smaller ones |
| of the loss | an output that has a graph |
| the plain loop | copies between the layers, as before |
| of the evaluation | none. A hang or a crash in a layer gets a second attempt too. |

An error in a load refuses nothing, since its step fails too.

## What the rule deleted

Six places that ignored an error, and the warning for the plain loop.

## What is still passed over

- Trials with values that the job never meets, where an error is an answer: false counts, twice the rows, a later step with the first step's inputs, and training inputs in eval mode.
- The trials of counts for a layer that writes a log, since they run confined. The reading of its code covers it.
- The trial for added gradients in the later layers of a cut module whose `forward` hooks an activation. The replay notices that `register_hook` is wrapped. We first refused there, which would have hit every hook that logs.
- A trial within a step that raises. To stop there, we would first have to tell a transient error from a lasting one.
- A hang or a crash in the trial of counts gives a warning. We first refused there, and a sound layer of the tests crashed on a false count.
- A held-out load that fails or hangs gives a warning. The first evaluation meets it before step 1 counts.
- `reference` makes a host's trial loads only for a job with its own `collate`. Without one, it pins the examples from a client in C, where `run` refuses them.

## A guess needs a second computation

The check for a mean [refused sums](bugs/sum-is-taken-for-a-mean.md) by a constant that it had seen, and by a trial that paired a row with its own copy. Each now has to be confirmed, and both refusals name a way on.
