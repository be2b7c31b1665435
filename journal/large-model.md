# Training a model that no host can hold

The large-model benchmark trains 12 GiB of weights and optimizer state on hosts of 4 GiB, and must survive the same faults as any run.
The hard part is moving layers between workers that are nearly full. A worker can keep the layers that it sends until the new layout is running, which
exceeds its memory, or free them as it sends, which can lose the only copy if a fault interrupts the move. We free them only when both sets do not fit, and the planner
avoids such moves. After two attempts that did not finish, a third run on separate hosts went through every fault to the export, at 24 s a step.

With its gradient sums, one replica of the model takes 20 GiB. The model has 38 blocks of width 1,536, and a worker holds four:
1,296 MiB of state, 864 of gradient sums, and about 400 MiB to spare.

`benchmarks/cluster.py large-model` trains, loses a host, takes in a new one, writes a checkpoint, kills every host, resumes on another layout,
verifies and exports. The raw figures are in `benchmarks/results/large-model.jsonl`.

## On separate hosts of 4 GiB

Two runs on 23 one-core virtual machines (AMD EPYC, family 26, 3,983 MiB), whose network runs on their own cores, with
five more for S3, etcd and the record. **Neither got to its end.** Their figures come from histories and a few traces.

**The first run went back to step 0 three times in seven minutes,** and we gave it up. Twice nobody had been evicted. As the hosts' speeds
wavered, the planner cut the model anew for a gain of a few percent. Full workers then free the layers that they send, so any quiesce during the move
loses the only copies. We inferred that from the generations that never reached a running layout; `tests/plan/test_plans.py` shows the planner
choosing such moves. Now a layout's cost doubles if the last holder of a layer state would have to free it.

**The second run, with that fix,** trained 16 steps on 22 workers in 10 stages with no restore. It lost a host, took in a new one and
wrote a checkpoint. Every host was then killed, and the hosts were loading the checkpoint when our time on the machines ran out.
Steps 1 to 7 had the same bits in both runs.

| the second run | |
|---|---|
| state | 12.04 GiB |
| a step on 22 workers | 16.6 s (14.0 to 18.5). In one, the median worker spent 2.1 s on passes and 7.3 s on the all-reduce |
| from the loss of a host to the next layout | 16 s, in which a worker of another data-parallel group loaded its layers |
| a load of 1,296 MiB from peers | 9.7, 14.9 and 15.9 s: 85 to 140 MB/s |
| training's stall for a checkpoint | 1.0 s (0.5 to 1.6), and in the next step 1.2 s (0.6 to 1.7) |
| writing the checkpoint | 118 s for its last attempt: 109 MB/s in all, while training went on. Two earlier attempts were abandoned |
| peak memory of the host that was later lost | 3,296 MiB for its worker, 3,537 in all. The other hosts report their peaks only at the end |
| processes that a kernel killed for memory | none, on any host |

**Still wrong in these runs:**

- In each run one healthy worker was evicted as cut off from a peer: once during a move, once during the checkpoint. We did not find out why.
- The second run had 12 further layouts in 16 steps, and paused for them for 173 of its 457 s. Some were chosen for speed alone. The planner
  assumes that state moves at 150 MB/s, and expects a layout's gain to last 20 steps. Here state moved at about 90, and the next layout came within four steps.

## On one machine

At first the whole script had run only on one machine, with real `unbroken join` hosts, `--memory 3.25GiB` and at
most 45 GB in all. So no run had both the full model and two replicas of every layer. Memory was measured, not limited:
a host's figure is its worker's peak, as the kernel records it, plus its other processes. The machine was heavily
overloaded by other work, so times are upper bounds.

| | the full model | two replicas | two replicas, before the fixes |
|---|---|---|---|
| state, GiB | 12.04 | 6.34 | 3.81 |
| workers in stages | 12 in 10, then 11 in 11 | 12 in 5, then 12 in 6 | 7 in 3, then 7 in 4 |
| store | S3 | a directory | a directory |
| a worker, predicted at most, MiB | 3,137 | 2,945 | 2,944 |
| a worker, before the first fault | 2,970 (2,815 to 3,028) | 2,992 (2,884 to 3,043) | 2,899 (2,821 to 2,953) |
| the highest peak of a worker / a host | 3,260 / 3,469 | 3,207 / 3,362 | 3,204 / 3,350 |
| training's stall for a checkpoint, s | 4.0 (0.7 to 17.9) | 1.8 (0.8 to 2.6) | 0.6 (0.4 to 1.1) |
| writing each checkpoint, MB/s in all | 66, 441 | 1138, 1220, 1411, 1900 | 724, 284 |
| a load from peers, MB/s a worker | 267 (28 to 486) | 231 (119 to 420) | 420 (324 to 764) |
| a load from the checkpoint, MB/s a worker | 118 (94 to 129) | 253 (202 to 288) | 268 (238 to 290) |
| the peak of `verify` / `export`, MiB | 135 / 492 | 131 / 479 | 122 / 478 |

In each run `verify` passed, and the steps that both layouts computed had the same bits. Ranges are over the workers.
The run in the middle column had a deadline of 20 s, because of the machine's load. The others had 5 s.

## What broke

| what we saw | why | what we did |
|---|---|---|
| A worker that had loaded its layers from peers stayed 300 MiB above one that had built them. | State arrives in frames of 4 MiB, on the heap, and ends in tensors of 36 MiB, which are mapped separately. Workers never return heap memory to the system. | We call `malloc_trim` after each 32 MiB or more of state, and the two workers are now alike. We do not trim after less, since a trim also drops the pages of the activations. |
| A change from four stages to three peaked at 2,166 MiB under `--memory 1850MiB`. A smaller job stayed at 1,153 under 1,000. | A worker held the layers that it sent until the new layout was running, beside those that it received. Then it kept the holes that they left in the heap. | If both sets do not fit, the worker frees the old layers as they are sent. The peaks are now 1,739 and 895 MiB. |
| A checkpoint of 12 GiB began again after 60 s. | One writer was suspected for a moment, and continuing without it abandoned the checkpoint. | A checkpoint that is older than the deadline waits until the writer is back or evicted. |
| Found by reading: a sending worker's spare memory was promised three times: to its learners, to a checkpoint's copy and to the updates kept for a suspected worker. | Each of the three counted the memory as its own. | A sender moves the checkpoint's copy to disk, and learners are not offered the memory of the kept updates. |
| Found by reading: any quiesce threw away a load that was under way. | Layer states counted as loaded only when all had arrived. | Each layer state counts once its hash is right. |

**Freeing layers as they are sent has a price.** If the sender was a layer's last holder, a fault during the move sends the run
back to its checkpoint, so the planner avoids such a move. It is also no hard bound on memory: a worker that receives much faster than it sends still holds both sets for a while.
A receiver that asks for each layer state when it has room would bound the memory, but a ring of full workers could then wait for each other.

## Wrong guesses

- That long hashes and transfers would delay heartbeats. Hashing a worker's state takes 0.13 s, and messages are already sent
  in pieces. The one false eviction was for a backward pass of 5 s, at a load average above 500.
- That the all-reduce's memory would need a bound. It already works on 16 MiB at a time. 864 MiB of sums took 1.5 to 1.7 s in a group of two.
- Our first rule for freeing did not count the two copies of the layer state that is being loaded. It peaked at 1,909 MiB of 1,850.

## Left as it is

- The other workers wait while a new worker loads, since nobody has the memory for the copy that a catch-up in the background needs.
- Each replica reads its stage from the store by itself, so a restore reads the checkpoint once for each replica.
- Training's stall for a checkpoint is mostly the time to write the copy to the local disk. It is long when that disk is busy.
- `export` reads the optimizer's shards too, which are two thirds of the checkpoint.

## The run that finished

A third run on separate hosts, at `d07a98e`, went through to the export, and evicted nobody but the host that we killed. Its figures are in
[benchmarks/README.md](older-benchmarks.md#results-on-large-model). The planner by then assumed that state moves at 80 MB/s, and the run still changed its layout
five times after all hosts had joined. Steps took 24 s where the second run took 17, and all transfers were slower. The run shared its hardware with our 512 busy
hosts, which is the likely reason for that and for the plan's wrong prediction. The store is the bottleneck: 239 s to resume, and 800 s to verify.

## Through a storm

At 4beb35e0, `unbroken chaos` ran large-model for 24 steps on 22 hosts in network namespaces, which shared 16 cores of a busy machine. It had `--memory 3.25GiB`, and `prlimit` held each process to 4 GiB of data.
That limits a worker, not a whole host. The storm of seed 1 had a gap of 15 s and ten faults: three crashes, three slowdowns, two freezes and two lost coordinators. It drew no cut and no eighth.

Every step had the reference's bits, and every eviction came within 4.0 s. The fullest worker peaked at 2,956 MiB of its 3,328.

The faults cost 143 s in all, at about 11 s a step. Much of that was one crash during an update, in a group of two. The survivor's result had no second hash, so [it did not count](evidence.md), and the run went back to step 0, since it had no checkpoint yet.
With two replicas and a long update, that rule is the largest cost of a fault. Keeping the state before the update on one replica would avoid it, but a full worker has no room for that.
