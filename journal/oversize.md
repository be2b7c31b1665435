# A model that no host can hold

**The problem.** 12 GiB of weights and optimizer state must train on hosts of 4 GiB, and survive what any run must.
With its sums that is 20 GiB a replica. The setting `oversize` has 38 blocks of width 1,536, and a worker holds four:
1,296 MiB of state, 864 of sums, and about 400 MiB to spare.

`benchmarks/oversize.py` trains, loses a host, takes a new one, saves, kills every host, resumes on another layout,
verifies and exports. The raw figures are in `benchmarks/results/oversize.jsonl`.

## On separate hosts of 4 GiB

Two runs on 23 one-core virtual machines (AMD EPYC, family 26, 3,983 MiB), whose network runs on their own cores, with
five more for S3, etcd and the record. **Neither got to its end.** Their figures come from histories and a few traces.

**The first went back to step 0 three times in seven minutes,** and we gave it up. Twice nobody had been evicted. As speeds
wavered, the planner cut the model anew for a few percent. Full workers then free what they give, so any halt during the move
loses the only copies. We inferred that from the generations that never stood; `tests/test_plans.py` shows the planner
choosing such moves. Now a layout's price doubles if a part's last holder would have to free it.

**The second, with that fix,** trained 16 steps on 22 workers in 10 stages with no restore. It lost a host, took a new one and
saved. Every host was then killed, and they were loading the save when our time on the machines ran out.
Steps 1 to 7 had the same bits in both runs.

| the second run | |
|---|---|
| state | 12.04 GiB |
| a step on 22 workers | 16.6 s (14.0 to 18.5). In one, the median worker spent 2.1 s on passes and 7.3 s on the exchange |
| from the loss of a host to the next layout | 16 s, in which a worker of another pool loaded its layers |
| a load of 1,296 MiB from peers | 9.7, 14.9 and 15.9 s: 85 to 140 MB/s |
| a save's stall | 1.0 s (0.5 to 1.6), and in the next step 1.2 s (0.6 to 1.7) |
| the save | 118 s from its last start: 109 MB/s in all, while training went on. Two earlier starts were abandoned |
| peak memory of the host that was later lost | 3,296 MiB for its worker, 3,537 in all. The others report theirs at the end |
| processes that a kernel killed for memory | none, on any host |

**Still wrong there:**

- In each run one healthy worker was evicted as cut off from a peer: once during a move, once during the save. We did not find out why.
- The second run had 12 further layouts in 16 steps, and stood still for them for 173 of its 457 s. Some were for speed alone. The planner
  counts a move at 150 MB/s, and expects its gain to last 20 steps. Here a move ran at about 90, and the next came within four steps.

## On one machine

The whole script has run only here, with real `unbroken join` hosts, `--memory 3.25GiB` and at
most 45 GB in all. So no run had both the full model and two replicas of every layer. Memory was measured, not limited:
a host's figure is its worker's peak, as the kernel keeps it, plus its other processes. The machine was heavily
overloaded by other work, so times are upper bounds.

| | the full model | two replicas | two replicas, before the fixes |
|---|---|---|---|
| state, GiB | 12.04 | 6.34 | 3.81 |
| workers in stages | 12 in 10, then 11 in 11 | 12 in 5, then 12 in 6 | 7 in 3, then 7 in 4 |
| store | S3 | a directory | a directory |
| a worker, predicted at most, MiB | 3,137 | 2,945 | 2,944 |
| a worker, before the first fault | 2,970 (2,815 to 3,028) | 2,992 (2,884 to 3,043) | 2,899 (2,821 to 2,953) |
| the highest peak of a worker / a host | 3,260 / 3,469 | 3,207 / 3,362 | 3,204 / 3,350 |
| a save's stall, s | 4.0 (0.7 to 17.9) | 1.8 (0.8 to 2.6) | 0.6 (0.4 to 1.1) |
| each save, MB/s in all | 66, 441 | 1138, 1220, 1411, 1900 | 724, 284 |
| a load from peers, MB/s a worker | 267 (28 to 486) | 231 (119 to 420) | 420 (324 to 764) |
| a load from the save, MB/s a worker | 118 (94 to 129) | 253 (202 to 288) | 268 (238 to 290) |
| the peak of `verify` / `export`, MiB | 135 / 492 | 131 / 479 | 122 / 478 |

In each run `verify` passed, and the steps that both layouts computed had the same bits. Ranges are over the workers.
The run in the middle had a deadline of 20 s, for the load. The others had 5 s.

## What broke

| what we saw | why | what we did |
|---|---|---|
| A worker that had loaded from peers stayed 300 MiB above one that had built its layers. | State arrives in frames of 4 MiB, on the heap, and ends in tensors of 36 MiB, which are mapped. Workers never give the heap back. | `malloc_trim` after each 32 MiB or more of state, and the two are now alike. Not after less: a trim also drops the pages of the activations. |
| A new cut, from four stages to three, peaked at 2,166 MiB under `--memory 1850MiB`. A smaller job stayed at 1,153 under 1,000. | A worker held the layers that it gave until the layout stood, beside those that it took. Then it kept their holes. | If both do not fit, it frees the old as they are sent. The peaks are now 1,739 and 895 MiB. |
| A save of 12 GiB began again after 60 s. | One writer was quiet for a moment, and going round it abandoned the save. | A save that is older than the deadline waits until the writer is back or evicted. |
| Found by reading: a giver's spare memory was promised to its pupils, to a save's copy and to the updates kept for an absentee. | Each counted it alone. | A giver moves the save's copy to disk, and pupils are not offered the kept updates' room. |
| Found by reading: any halt threw away a load that was under way. | Parts counted only when all had come. | Each counts once its hash is right. |

**Freeing what is given has a price.** The giver was that layer's last holder, so a fault during the move sends the run
back to its save. So the planner avoids such a move. And it is no hard bound: a worker that receives much faster than it sends still holds both for a while.
A taker that asks for each part when it has room would bound it, but a ring of full workers could then wait for each other.

## Wrong guesses

- That long hashes and transfers would break heartbeats. Hashing a worker's state takes 0.13 s, and letters already go
  in pieces. The one false eviction was for a backward pass of 5 s, at a load average above 500.
- That the exchange would need bounding. It already works on 16 MiB at a time. 864 MiB of sums took 1.5 to 1.7 s in a pool of two.
- Our first rule for freeing left out the two copies of the part that is being loaded. It peaked at 1,909 MiB of 1,850.

## Left as it is

- The others wait while a newcomer loads, since nobody has the memory for a copy to teach it from.
- Each replica reads its stage from the store by itself, so a restore reads the save once for each replica.
- The save's stall is mostly its copy's way to the local disk. It is long when that disk is busy.
- `export` reads the optimizer's shards too, which are two thirds of the save.

## The run that finished

A third try on separate hosts, at `d07a98e`, went through to the export, and evicted nobody but the host that we killed. Its figures are in
[benchmarks/README.md](../benchmarks/README.md#results-on-oversize). Moves were by then priced at 80 MB/s, and it still changed its layout
five times after the hosts had gathered. Steps took 24 s where the try before took 17, and all transfers were slower. It shared its hardware with our 512 busy
hosts, which is the likely reason, also for the plan's miss. The store is the bottleneck: 239 s to resume, and 800 s to verify.
