# Exchanging gradients

## The problem

At the end of a step, all holders of some layers need the sum of their int64 sums. Every way gives the same bits, so
the race is about time, CPU, and what a fault costs. A worker has one core, so CPU time spent here is lost to passes.

The figures here are from before `zeromq` began to [pack](packing.md) what it sends between hosts.
The torch exchanges have since come to [carry activations too](activations-on-gloo.md).

## The contestants

| `--exchange` | how | hops for 64 | peers | bytes sent for a parameter | encrypted |
|---|---|---|---|---|---|
| `zeromq` | a butterfly over the workers' own letters | 4 | 14 | 8 in, 4 back | yes, between hosts |
| `torch` | Gloo's ring all-reduce | 126 | 63 connected | 8 in, 8 back | no |
| `torch-grid` | the same butterfly: a group for each row and column, and two all-to-alls in each | 4 | 14 | 8 in, 4 back | no |

Each starts when a span's passes are done, and goes on between the passes of other spans. Each can be abandoned, and
leaves a worker's own sums as they were if the step may be repaired. Both torch exchanges begin with an empty
butterfly over ZeroMQ, since Gloo cannot tell a slow step from a dead peer. That is in their times.

## The exchange alone

`python benchmarks/exchange.py --ranks N`, over TCP on loopback. **The machine was shared**, with a load of 40 to 85 on
32 cores, and the 64 ranks had 8 of them. So trust the CPU times more than the others. The contestants took turns, for
7 rounds (3 with 64 ranks). A cell has the medians of the slowest rank's time and of a rank's CPU time, in ms.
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

A new generation is timed up to the end of its first tiny sum. It leaves out noticing the fault, and the old groups
were idle: abandoning-gloo.md has the cost of leaving a collective.

- **The ring loses in large pools.** With 64 ranks it takes 2 to 3 times the CPU of the grid. With 3 they are level.
- **Encryption costs more than the choice of library.** Without it, ZeroMQ is level with the grid or a little ahead.
  With it, the larger sum takes 2.0 to 2.3 times the CPU: 12 to 17 ms more. Workers of one host talk through private
  Unix sockets, and do not pay it.
- **ZeroMQ is back first after a fault,** 2 to 7 times as fast, since survivors keep their connections.

## In a whole run

On [rack](rack.md) at `cf5634e`, in pools of about eight, `zeromq` got 50.7% of the ideal (49.9 to 52.2, three runs of 12 steps).
`torch-grid` got 51.3% and `torch` 49.5%, in one run each of 10 steps. All had the same hashes. So the grid is level with the
default although it does not encrypt, and the ring may be 3% behind. A worker spent 0.3 to 0.4 s of a step in the exchange.
In an earlier trace the last of each pool to arrive spent 0.03 to 0.06 s, so nearly all of that is waiting. We did not race
them under faults there, or on uneven pools.

On desk, by `race.py` at `d07a98e` on Intel, with `zb-v`. All ended on the same hash. The ranges are of single turns.

| | share, 12 workers | in the exchange, ms | share, 11 workers | in the exchange, ms |
|---|---|---|---|---|
| `zeromq` | 0.702 (0.66-0.75) | 16 | 0.620 (0.54-0.71) | 26 |
| `torch` | 0.628 (0.44-0.73) | 29 | 0.584 (0.54-0.66) | 35 |
| `torch-grid` | 0.705 (0.66-0.75) | 20 | 0.484 (0.29-0.73) | 59 |

With 12 the grid is level with the default. The shares of 0.628 and 0.484 each include a very slow
turn, and the grid's run of 11 also drew other cuts. So this shows only that neither beats `zeromq`, which spends the least in the exchange.

## The choice

`zeromq` is the default. It is the only one that is encrypted, and the quickest to recover. What it loses to the grid
is 11 to 17 ms of CPU for the larger sum, where one stage of rack computes for over 3 s in a step. `torch-grid` is for large
models on a trusted network, and `torch` is the stock call, which NCCL would tune by itself.

## Keeping groups

A generation often leaves a pool as it was: the fault was in another stage, or only quotas moved. A worker now shelves
its groups if it has finished all that it began in them. The barrier that opens an exchange tells everyone the oldest
and the newest generation in which the members' groups were formed. If those are one, all go on with them. If anyone
has none, all form anew. Compare "same members" with "one lost" above. It does not shorten the recovery of the pool
that lost a worker, which the whole run waits for.

## Wrong guesses

- We expected small groups to form faster than one large one. From cold they do. But with 63 survivors the grid took
  378 ms and the ring 261. We did not find out why.
- The ring had a second all-reduce, for the peaks. They had been riding on the barrier all along, so it is gone.
- The first grid gave a slice to the member that a row has too many. Pools of up to 12 never showed it.
