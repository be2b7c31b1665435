# Three all-reduce implementations, compared

At the end of a step, all replicas of a layer need the sum of their int64 gradient sums. Every all-reduce gives the same bits, so the choice depends only on time, CPU use and the cost of a fault.
We compared our own butterfly over ZeroMQ, Gloo's ring all-reduce, and the same butterfly over Gloo. In whole runs on 64 hosts all three were close, at 49.5 to 51.3% of the ideal throughput (one plain PyTorch loop per core).
ZeroMQ is the default, because it alone is encrypted and it recovers from a fault 2 to 7 times as fast.

A worker has one core, so CPU time spent in the all-reduce is lost to passes.
The figures here are from before `zeromq` began to [pack](packing.md) what it sends between hosts.
The torch.distributed backend has since come to [carry activations too](activations-on-gloo.md). The ring has been [removed](readable-step.md),
so today `--exchange torch` and `torch-grid` both select the butterfly over Gloo. The ring, and the scripts and result files named here, are at commit fae5830.

## The options

| `--exchange` | how | hops for 64 | peers | bytes sent for a parameter | encrypted |
|---|---|---|---|---|---|
| `zeromq` | a butterfly (a reduce-scatter and an all-gather over rows and columns of workers), through the workers' ZeroMQ transport | 4 | 14 | 8 in, 4 back | yes, between hosts |
| `torch` | Gloo's ring all-reduce | 126 | 63 connected | 8 in, 8 back | no |
| `torch-grid` | the same butterfly: a Gloo group for each row and column, and two all-to-alls in each | 4 | 14 | 8 in, 4 back | no |

Each starts when a model chunk's passes are done, and proceeds between the passes of other chunks. Each can be abandoned, and
leaves a worker's own sums unchanged if the step may be repaired. Both torch variants begin with a barrier, an empty
butterfly over ZeroMQ, since Gloo cannot tell a slow step from a dead peer. Their times include that barrier.

## The all-reduce alone

We ran `python benchmarks/exchange.py --ranks N`, over TCP on loopback. **The machine was shared**, with a load of 40 to 85 on
32 cores, and the 64 ranks had 8 of them. So trust the CPU times more than the wall times. The variants alternated, for
7 rounds (3 with 64 ranks). Each entry gives the median of the slowest rank's wall time, and then the median of a rank's CPU time, in ms.
The ranges are in `benchmarks/results/exchange-shared.txt`.

| ranks | | zeromq | zeromq, unencrypted | torch | torch-grid |
|---|---|---|---|---|---|
| 3 | form from cold | 9 / 5.2 | 6 / 2.6 | 18 / 11.5 | 22 / 12.8 |
| 3 | sum 200,000 parameters | 9 / 6.2 | 5 / 3.6 | 8 / 4.9 | 8 / 4.7 |
| 3 | sum 800,000 | 27 / 20.9 | 13 / 9.1 | 19 / 11.0 | 17 / 10.2 |
| 3 | new generation, same members | 3 / 1.7 | 5 / 1.7 | 7 / 3.9 | 11 / 4.8 |
| 3 | new generation, one lost | 2 / 0.8 | 2 / 0.7 | 10 / 4.9 | 12 / 5.2 |
| 8 | form from cold | 29 / 15.7 | 16 / 5.5 | 53 / 26.2 | 55 / 26.3 |
| 8 | sum 200,000 parameters | 17 / 11.0 | 15 / 7.0 | 27 / 8.8 | 17 / 7.7 |
| 8 | sum 800,000 | 35 / 29.6 | 22 / 13.7 | 40 / 16.8 | 29 / 15.3 |
| 8 | new generation, same members | 7 / 4.3 | 8 / 3.8 | 25 / 7.9 | 21 / 10.2 |
| 8 | new generation, one lost | 6 / 2.9 | 6 / 2.7 | 34 / 11.7 | 24 / 13.2 |
| 64 | form from cold | 201 / 23.0 | 69 / 8.0 | 814 / 95.4 | 450 / 47.9 |
| 64 | sum 200,000 parameters | 96 / 11.4 | 73 / 8.6 | 314 / 34.9 | 98 / 10.7 |
| 64 | sum 800,000 | 295 / 34.7 | 146 / 17.6 | 356 / 39.0 | 161 / 18.2 |
| 64 | new generation, same members | 46 / 5.3 | 42 / 4.9 | 95 / 9.7 | 117 / 13.4 |
| 64 | new generation, one lost | 132 / 13.6 | 50 / 5.8 | 261 / 26.0 | 378 / 42.4 |

A new generation (the start after a fault or a change of layout) is timed up to the end of its first tiny sum. That leaves out the time to notice the fault, and the old groups
were idle: [abandoning-gloo.md](abandoning-gloo.md) has the cost of leaving a collective.

- **The ring loses in large groups.** With 64 ranks it takes 2 to 3 times the CPU of `torch-grid`. With 3 they are level.
- **Encryption costs more than the choice of library.** Without it, ZeroMQ is level with `torch-grid` or a little ahead.
  With it, the larger sum takes 2.0 to 2.3 times the CPU: 12 to 17 ms more. Workers of one host talk through private
  Unix sockets, and do not pay it.
- **ZeroMQ recovers first after a fault,** 2 to 7 times as fast, since survivors keep their connections.

## In a whole run

On [cluster-64](cluster-64.md) at `cf5634e`, in data-parallel groups of about eight, `zeromq` reached 50.7% of the ideal (49.9 to 52.2, three runs of 12 steps).
`torch-grid` reached 51.3% and `torch` 49.5%, in one run each of 10 steps. All had the same hashes. So `torch-grid` is only level with the
default although it does not encrypt, and the ring may be 3% behind. A worker spent 0.3 to 0.4 s of a step in the all-reduce.
In an earlier trace the last worker of each group to arrive spent 0.03 to 0.06 s, so nearly all of that time is waiting. We did not compare
the variants under faults there, or on uneven groups.

The next table is for local-12, measured by `race.py` at `d07a98e` on Intel, with `zb-v`. All variants ended with the same hash. The ranges are over single rounds.

| | share, 12 workers | in the all-reduce, ms | share, 11 workers | in the all-reduce, ms |
|---|---|---|---|---|
| `zeromq` | 0.702 (0.66-0.75) | 16 | 0.620 (0.54-0.71) | 26 |
| `torch` | 0.628 (0.44-0.73) | 29 | 0.584 (0.54-0.66) | 35 |
| `torch-grid` | 0.705 (0.66-0.75) | 20 | 0.484 (0.29-0.73) | 59 |

With 12 workers `torch-grid` is level with the default. The shares of 0.628 and 0.484 each include one very slow
round, and the run of `torch-grid` with 11 workers also got different cuts between stages. So this shows only that neither beats `zeromq`, which spends the least time in the all-reduce.

## The choice

`zeromq` is the default. It is the only one that is encrypted, and the quickest to recover. It loses
11 to 17 ms of CPU to `torch-grid` for the larger sum, where one stage of cluster-64 computes for over 3 s in a step. We meant `torch-grid` for large
models on a trusted network, and kept `torch` at the time because it is the stock call, which NCCL would tune by itself.

## Reusing Gloo groups

A new generation often leaves a data-parallel group as it was, because the fault was in another stage or only quotas changed. A worker now keeps
its Gloo groups if every collective that it began in them has finished. The barrier that opens an all-reduce tells every member the oldest
and the newest generation in which the members' Gloo groups were formed. If the two are equal, all members reuse the groups. If any member
has none, all form new ones. Compare "same members" with "one lost" above. Reuse does not shorten the recovery of the group
that lost a worker, and the whole run waits for that group.

## Wrong guesses

- We expected several small Gloo groups to form faster than one large one. From cold they do. But with 63 survivors `torch-grid` took
  378 ms and the ring 261. We did not find out why.
- The ring had a second all-reduce, for the amax exponents. The barrier had been carrying those all along, so we removed it.
- The first version of `torch-grid` gave a slice to the extra member of a row that is longer than the others. Groups of up to 12 never showed the bug.
