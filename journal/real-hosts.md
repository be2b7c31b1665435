# The redesigned trainer on real hosts

The ledger, the pins, the watchers and the witnesses had run only as processes on one machine. There a packet is nearly free, all cores are equally fast, and the store is a local folder.
So these questions need separate hosts. Each was written down before its cluster was started.

| hosts | question |
|---|---|
| 66 | What do those mechanisms cost where each packet takes a millisecond of the only core? Where does a step's time go, on cluster-64 and short-64? Is any healthy worker evicted? |

## The baseline

One run each at 547cbf3b, on 64 one-core workers whose speeds differed by a factor of 2.5. Both versions had the same hashes, and nobody was evicted.

| | 547cbf3b | 11de66a | the peer | step 1 | layouts |
|---|---|---|---|---|---|
| short-64 | 31.5% of the ideal | 34.0% | 25.4% | 30 s; 25 s at 11de66a | 4 in 18 steps |
| cluster-64 | 61.9% | not run | not run | 52 s | 4 in 11 steps |

So the redesign had gained nothing there. Of short-64's step, 1,213 ms were passes, 474 waiting for input, 368 the all-reduce and 303 waiting for the commit. The ideal step was 845 ms.
These hosts had no compiled modules, which may have slowed every start. A worker's host won the election in all three runs, although a host without workers started 6 s earlier.

## Why not 250 and 1,000 hosts yet

A pass on 1,000 hosts costs about 500 core-hours, so it comes after the checks that one machine can make. With 1,000 workers on one machine, [healthy workers were still evicted](control-plane.md),
and `make storm` and `make simulate` had not passed whole. The largest run of this code has 64 workers' hosts.
