# A resume with another future

**The problem.** A warmup-stable-decay run chooses its decay late, and a mixture's weights and the evaluation change along a run. Each needed a fork, and a new directory on every host.

**The result.** The host that makes a launch may replace any of the three. One ledger entry, `Revise`, records that together with the launch, and later hosts must match it.
The judge is the uninterrupted reference of the new job, down to the last checkpoint's hashes.

## The scheduler's state

A checkpoint holds the scheduler's attributes and the next step's rate. With `SequentialLR`, even the number of schedulers changes. We chose by reasoning.

| option | verdict |
|---|---|
| Accept only a schedule that leaves the same state | Not built. It refuses a third phase, and a decay that begins with the very next step. |
| Write the checkpoint anew, as a fork does | Not built. It copies the whole state, again for each going back, and the ledger allows one checkpoint for a step. |
| Replay the schedule at every load | Not built. A replay takes 33 µs a step and layer state for `LambdaLR`, and 61 µs for `SequentialLR`, on a busy core. Every restore would pay that. |
| Leave the scheduler out of the state's hash | It would change every stored hash. |
| **Replay once, at the first update after loading an older schedule's state** | Chosen. An unhashed note says which schedule made a state. Until that update the layer state shows the record that it loaded, as one of format 2 does, so transfers and hashes need no change. |

The rates of the trained steps vouch for a new schedule only if it does nothing else. So one that reads parameters, sets other keys or adds hooks stays pinned, and so does any whose optimizer sets a rate.
Steps that both schedules have trained, after a going back, leave the same weights but other states. `verify` and `replay` compare only their weights.

## The pins

Each text has a *freer* form beside today's, which counts only if today's differs. A stored run gets it at its next unchanged start.
The first slice kept every statement with a call, as for `learning_rate`. But users write `valid = TokenShards(...)`, add a name to an import, or choose a schedule in an `if`. So what only these fields use is cut, whatever it calls.

A host's pin is no proof of the run's future, since that host may be turned away afterwards. For the same reason, new weights get a record of their own and never overwrite the run's.
The baseline of the data is not taken anew, which would drop the pins of the files so far. Its parts that depend on a replaced field are skipped.

A held-out set counts as another if its code, its numbers or its length differ. Strings do not count, since hosts have their data at different paths. So another file of the same length is taken for a bad copy, and refused.

## Wrong guesses

- **Weights can change at the present position.** Turns are dealt out in stretches of a thousandth of the position, and a change within one reorders its trained part too. Changing that would alter stored runs, so the refusal names the next stretch.
- **The table of rates covers all that a checkpoint holds.** It lacked [the step after the end](bugs/next-rate-outlives-a-new-end.md).

## Not built

A run without `lr_scheduler` cannot get one, since `learning_rate` is hashed in another way. A schedule in another module or in a file of settings stays pinned, and so does the list of a mixture's sources.
