# A stop saves without a coordinator

## The problem

A checkpoint needed a coordinator, answers to a quiesce, and permits, just when hosts were going away. Seven bugs had each got a mechanism of their own: an election through the store, a thread that answered
a quiesce from within a pass, a load that was given up and then taken up again, evicted workers that were recalled, and cases for a pause and for a cut. Three more were open, each in the gap between two of those.

## The design

The usual stop is unchanged: the last `Work` asks for a checkpoint, as at the end of a run. Everything else has one remedy, the emergency checkpoint.

- Every holder of a layer state cuts it into the same shards, whatever the layout. So workers need not agree on anything before they write.
- A worker uploads its share and a *contribution*, which lists those shards and the hashes of all that the worker holds. Later it writes what its peers have not.
- Whoever finds the contributions whole commits them, with the ledger's ordinary entry. The files are named as attempts, so they are fenced, aborted and cleaned up as any are.
- The coordinator only asks for it, outside its rounds, and learns of the result from the reports. A leaving worker that hears no coordinator asks itself.

The usual last state is one that no worker has seen reported: the `step` event reaches the workers a step later, and the history up to a second later.
So the committer applies the rule of a failover. The update counts if a report has its hash. Otherwise every layer state needs the hashes of two parties if two began the update, those must be the majority's,
and the ledger may have no mismatch from that step on. The committer then writes the missing steps and their pins to a log of its own, before the entry.

## Options

| question | options | choice |
|---|---|---|
| Who commits | The coordinator, or else the next start, as first designed. The host's agent. The worker. | The worker, which has the recent history. A stop can then report `saved`, no launch commits another's files, and the simulation runs the real code. A kill between the last contribution and the entry loses the stop, as it does with a coordinator. |
| What counts | Only a step that the history has, as first designed. | That would refuse nearly every stop without a coordinator, since the workers are a step ahead of the history. |
| Whether every stop goes this way | One path only. | No. Every writer reads every contribution, which is quadratic, and a host that leaves a live run would write its stage for nothing. So only 16 replicas of a stage begin at once, and a hand-over gets 45% of the time first. |
| An ordinary attempt that has not opened | Abandon it for the emergency. Let both go on. | Both. Abandoning failed two tests of slow stores, since an emergency checkpoint takes about 30 requests in a row. The two may halve each other's bandwidth. |
| A decision that reached only some workers | Lose the stop. Put it in the contribution. | The latter. A worker that has voted for exactly that attempt applies it. |
| The copy | All of the share first, as an ordinary attempt does. One shard at a time. | One at a time, since nothing trains. It needs no memory from the plan and no disk, except for a tensor over 16 MiB. |

## What went wrong

- The first worker offered the hashes of its last report. In a long load it had dropped layers since, and wrote nothing. It now reads the replica's own.
- A writer whose attempt was abandoned wrote its evidence three times before it asked for the next permit. With requests of 3 s, that alone made the stop too slow.
- When two hosts were stopped together, one handed over to the other in the 50 ms between their signals, in 2 of 24 runs. The other lacked the store, so nothing was saved. A hand-over now waits 0.3 s by default, while training goes on.
- An independent tester stopped a host whose wrong update had lost its witness. Rightly nothing was saved, but the host had written its evidence, and `verify` failed the exact run that followed.
  `verify` now passes over an update that no coordinator reported and that the run has replaced. In a variant the steps were left unsaved without a warning, which the coordinator now gives.

## Later additions

- A stop inside a long update [saves a copy of an earlier step](bugs/stop-in-a-long-update-saves-nothing.md).
- [The majority decides](bugs/gaps-in-emergency-checkpoints.md), and `history` and `status` take the checkpoint from the ledger.
- [Small layers share files](bugs/many-layers-outlast-a-stop.md), and a worker uploads up to 16 at a time.
