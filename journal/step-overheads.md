# Where a step's time goes besides its passes

On the local-12 benchmark (twelve workers on one machine), a model of the schedule promised over 90% of the ideal, the summed speed of twelve plain PyTorch loops.
Real runs gave 56 to 70%. We profiled the step and tried a change for each overhead: fewer split passes, a faster integer sum, huge pages, rotating workers over the cores, and fewer thread
hand-offs helped, and pinning did not. Three verified runs then gave 0.766, 0.699 and 0.766 of the ideal, so **the target of 80% is not met.**

Those runs are at the end of `races.txt`, which also has every race below. The scripts and result files that this entry names are in `benchmarks/` and `benchmarks/results/` at commit `fae5830`.
**Shares of runs on AMD with our GEMM, here and in that file,
are [not like for like](like-for-like.md):** their ideal had stock MKL. Use them only to compare variants.

## Measuring came first

Our machine is virtual, and its host has other tenants. The ideal moved between 20,800 and 30,500 tokens a second
within an hour, so running one variant after another ranked nothing: pinning looked like +7 points, and gained none.
In a race, `benchmarks/race.py` keeps all variants alive but stopped, and gives each two steps in turn. That resolves about two
points.

## Each bottleneck in turn

| what we saw | change | result |
|---|---|---|
| 133 ms a step in deferred weight-gradient passes | split [only the last few](schedules.md) backward passes | about 60 ms |
| the sum took 32-42 ms a step on a processor without AVX-512 | round by two additions of doubles, which AVX2 can do; skip conversions for plain gradients | 22 ms; the bare loop, built for AVX2, went from 78 to 7 ms |
| activations far beyond the TLB | huge pages for malloc; the ideal and the peers get them too | 0.691 to 0.719 against an ideal without them |
| the slowest worker of a step was 10-17% above the mean, and seldom the same one | the agent rotates its workers over its cores every 50 ms (`agent/processes/core_rotation.py`) | waits fell from 216 to 141 ms; 0.712 to 0.739 |
| other threads took 52 ms a step, and kept training from its core for 53 | the training thread receives messages itself; frames under 1 MiB are copied, not sent zero-copy | 27 and 33 ms; 0.735 to 0.749, though 0.736 to 0.721 in a noisier race |
| three hashes of the state, 4.5-6.5 ms each | short cuts for plain tensors | 3.8-4.5 ms each |

**Core rotation** helps because a virtual core's speed changes within a second, with whatever runs beside it. No plan can
follow that, but a worker that visits every core gets the mean speed. The agent rotates only if its host has exactly one core for each
single-threaded worker. It leaves no worker pinned, and stops if someone else pins a worker. Rotating every 20 ms gave 0.735, and
every 150 ms 0.719. Rotation does nothing for hosts of one worker, unless `chaos` runs them. On a quiet machine it can only cost, and we have not raced
it there: ten steps with pinned workers, and so without rotation, once reached 0.78.

## Separate hosts

With no faults, `unbroken chaos`, which gives each worker a host of its own, ran 12 and 14% slower (`desk-calm.jsonl`) than `unbroken run` on as many cores. A profile on Intel put 2.9% of the cores in libsodium, 1% more in copies and TCP, and 0.5% in the
11 further agents. That explained too little, so we raced each suspected cause (`races-hosts-and-repair.jsonl`). Speeds are relative to that of `run`, with standard errors.

| | Intel at `ed4d261`, 5 races of 40 turns | AMD at `056fbd3`, 16 turns |
|---|---|---|
| `run`, with its Unix sockets replaced by encrypted TCP | 0.945 (0.008) | 0.98 (0.03) |
| 12 hosts, as they were | 0.908 (0.012) | 0.89 (0.03) |
| **12 hosts, with `chaos` rotating their cores** | 0.958 (0.017) | 0.92 (0.02) |
| the same, with ZeroMQ's threads at a higher priority | | 0.93 (0.03) |
| the same, with `zb-h1`, which sends half the messages | | 0.92 (0.03) |

So about half of the gap was core rotation, which a host of one worker cannot do. That was an artefact of sharing one machine, and **no real cluster gains by the change.** The rest is mostly
encryption, which stays: a faster cipher would mean cryptography of our own in place of CURVE.

Rotation stops while a host is down, since a core is then spare. Keeping it on gave 1.00 (0.02) with 11 workers and 1.03 (0.015) with 10, on Intel. The two sides
chose different layouts, so that proves little, and we left it.

## What did not help

- **Pinning.** 0.674 for the training thread and 0.671 for all threads, against 0.691.
- **Blaming the micro-batch.** The plain loop is only 2% slower at our size of 4 than at 8.
- **Moving the checkpoint's copy to the background.** Not needed: the copy takes about 30 ms once in ten steps, or 0.3%.

## What is left

In the last race the ideal's step was 910 ms and ours about 1,320. Waits were 114 ms and the update 18. The rest is
the passes themselves: 1,179 ms, or 1.3 times the plain loop, and 1.2 in an earlier race. Of that, waiting for a core
is 32 ms, the sum 21 and splitting about 50. A profile of a real worker shows no other large item: copies of inputs,
unpacking, sending, seeding and choosing the next pass take about 1% each. In one process on another processor the
same passes cost 0.99 to 1.07 times the plain loop, so much of the gap was unexplained. We guessed at cold activations, and
[were wrong](cost-of-passes.md).

**The planner sometimes cuts badly.** In 3 of 15 starts in races on AMD it gave one group layers 0, 1 and 10 to 12, in place of the even V, and never went back. Two of them ran
7 and 9% slower than a simultaneous run with even cuts, with nearly twice the bubble. We suspect noise in the preflight's times. It is not fixed, and is the next thing to look at.

Shared memory between a host's workers [came later](one-machine.md).
