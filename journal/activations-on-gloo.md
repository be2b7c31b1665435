# Sending activations through torch.distributed

With `--exchange torch`, only the all-reduce used torch.distributed. Activations and their gradients still went through ZeroMQ, so nobody could run
the whole data path on torch.distributed, and we could not compare the two backends on it. We considered one process group for all workers and one for each pair,
and built a group for each pair, all on one shared Gloo device. It gives the same bits under faults, but is 2 to 4% slower than ZeroMQ on one host, and on 64 hosts
its best variant reached 50.2% of the ideal throughput (one plain PyTorch loop per core) against ZeroMQ's 53.4%. ZeroMQ stays the default.

In the tables, `torch` uses Gloo's ring all-reduce and `torch-grid` a butterfly ([all-reduce-backends.md](all-reduce-backends.md)). The ring has since been removed, and both names now select the butterfly.

## The problem

torch.distributed's `send` and `recv` expect both ends to know the order and the shapes of all messages. Our workers know neither. A worker runs whichever
pass has its input, micro-batches are offloaded within a step, and shapes may change with every micro-batch. A worker must also be able to
[abandon](abandoning-gloo.md) any call when a peer dies or freezes.

## What we do

The sender starts its Gloo sends, and then sends a header through ZeroMQ with the message's key and shapes. The receiver starts its receives in the order of the
headers. One thread waits for those receives and puts each message in the same inbox as ZeroMQ's, so schedules, offloading, repair and evaluation do not depend on the backend.
ZeroMQ's heartbeats still decide who is evicted. A failed Gloo connection only interrupts the step, and after three failures at one step the run continues over ZeroMQ.

Two workers form a **link**, a Gloo group of two, when one first has a tensor for the other. All of a worker's links share one Gloo device, so together
they cost two threads and one listening port. They are closed when the layout changes. The code is in `comm/distributed/p2p.py` and `comm/distributed/gloo_link.py`.

## The options

| question | option | result |
|---|---|---|
| which groups | one for all workers | Not built. Gloo connects every pair, where a worker needs a few neighbours. Forming [took](abandoning-gloo.md) 11 ms for 8 members and 56 ms for 64. |
| | one for each pair, each with its own device | Not built. Every device has a thread and a port, and growth in threads has [failed the long fault test](chaos.md#the-growth) before. |
| | **one for each pair, on a shared device** | Chosen. |
| when to connect | Gloo's lazy mode, at the first `send` or `recv` (`85ccb22`) | It needs no thread to form a link, but **it hung in 8 of 8 generations (layouts),** with 2 workers and with 4. Both ends stayed inside their first call until we gave up after 2 s. We did not find the cause inside Gloo. |
| | **in the group's constructor, on a short-lived thread** | No hang in 200 generations, with 2 workers and with 4. The same code forms and abandons the all-reduce's groups. |
| when a send is done | a thread waits for it | Not built. Gloo gives sends no future, so this takes another thread, and a wake-up for each message. |
| | **the receiver's next header says how many messages it has received** | If no header goes back within 1 s, one is sent for the purpose. Until then the sender keeps the tensors, and the planner does not count that memory. |
| a connection ends in mid-message | wait for the tensor's receive | Gloo fails only the receives that have not begun to arrive, so this receive waits for its full timeout of 12 deadlines. |
| | **wait first for one extra byte behind the message** | That receive fails at once. Three tests kill, freeze and reset the sender of a half-sent message, and all three fail without the byte. |

With all workers in one process on four busy cores, opening the device took 2.5 to 4.3 ms a worker (medians of 200 generations). Forming all links and passing a first message
each way took 7 ms for 2 workers, and 43 ms for the 6 links of 4 workers.

Activations on Gloo are neither encrypted nor [bit-packed](packing.md), and workers of one host do not use shared memory.

## The comparison on loopback

We ran four workers in two stages with `1f1b`, on four cores of a busy 32-core AMD EPYC, at `88f663f`. `race.py` ran the variants alternately, 16 times two steps each. The models are those of
local-12 and short-64, with a batch of 64. With `hosts`, each worker is a host of its own, so ZeroMQ uses TCP, encryption and packing.
All variants of a model ended with the same hash. The script and its raw results, `benchmarks/results/races-activations.jsonl`, are at commit fae5830.

    python benchmarks/race.py short-64 --workers 4 --stages 2 --set batch=64 --turns 16 \
        "--max-stages 2 --schedule 1f1b" "hosts --max-stages 2 --schedule 1f1b --exchange torch"

| model | backend | relative speed, ± standard error | waiting for input, ms | all-reduce, ms | other threads' CPU, ms | peak memory, MiB |
|---|---|---|---|---|---|---|
| local-12 | `zeromq` | 1 | 66 | 13 | 8 | 402 |
| | `zeromq` without this change (`e89b502`) | 1.008 ± 0.012 | 64 | 14 | 8 | 401 |
| | `torch` | 0.978 ± 0.015 | 82 | 29 | 34 | 407 |
| | `torch-grid` | 0.965 ± 0.011 | 89 | 27 | 30 | 408 |
| short-64 | `zeromq` | 1 | 164 | 41 | 29 | 638 |
| | `torch` | 0.964 ± 0.016 | 179 | 106 | 65 | 673 |
| | `zeromq`, `hosts` | 0.959 ± 0.017 | 172 | 78 | 60 | 626 |
| | `torch`, `hosts` | 0.915 ± 0.020 | 179 | 150 | 71 | 673 |
| | `torch-grid`, `hosts` | 0.972 ± 0.015 | 167 | 99 | 57 | 643 |

Times are per worker and step. A step took about 0.85 s for local-12 and 1.35 s for short-64.

- On one host, torch.distributed is 2 to 4% slower than ZeroMQ with its shared memory. The wait for input grows by 15 to 23 ms. A likely cause is that a transfer starts only once the receiver has read its header.
- Between hosts, `torch-grid` is level with ZeroMQ, although it does not encrypt, and the ring of `torch` is about 5% behind.
- The change costs the default backend nothing that we could measure: it adds one more call for each message, and no thread or port.

On 64 one-core virtual machines ZeroMQ won. On cluster-64 it reached 53.4% of the ideal in two runs, against 50.2% for `torch-grid` and 48.3% for `torch` in one run each.
On short-64 it got 31.3% (28.8 to 31.3) against 27.0% (26.5 to 27.4) for `torch-grid`, in three alternating runs. Only ZeroMQ [packs](packing.md) its messages.

## Under faults

Three runs of `unbroken chaos --exchange torch`, with six hosts and a deadline of 1 s, went through 145 faults: seeds 1, 3 and 15 of `benchmarks/storm.py`, the last with `--schedule two-way`.
All had the reference's bits, and none fell back to ZeroMQ. The longest wait for a dead worker was 0.80 s, or 2.60 s with a new coordinator. No long-lived worker gained a thread or a file descriptor.

## The choice

`zeromq` stays the default. It is at least level on loopback, it is the only backend that encrypts, and it keeps its connections through a fault.

## Wrong guesses

- We expected lazy connections to be the simple way to share a device.
- The exception from a failed wait kept its traceback alive, and with it the device, its thread and its port. The wait now returns its error instead of raising it.
- The first fault test killed whichever worker formed a link next after a crash. That could be the last replica of a stage, so the run rightly restored a checkpoint and the test failed.
  The test now kills the crashed worker's replacement while the replacement forms its first link.
