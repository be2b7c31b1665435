# Our published figures were not like for like

Up to `31758e7` the README said that 64 hosts reach 98% of the ideal (one plain PyTorch loop per core), and that Unbroken is 1.12 times as fast
on 12 cores as the better of two other trainers, torchrun and torchft. An independent audit gave those baselines our kernels and read their logs, and neither claim held.
We could have annotated the old figures, but removed them and measured again with the same speed-ups on every side. Like for like, 64 hosts reached 51% of the ideal, and with no faults on 12 cores torchft was faster than Unbroken, 72% to 66%.

Below, "the peers" are torchrun and torchft, and a "storm" is a seeded series of faults.

## What was wrong

1. **Only Unbroken had [our GEMM](gemm.md).** The ideal and the peers had stock MKL, which on AMD processors with AVX-512
   is half as fast on the cluster's model. A plain loop can use the same kernel, so that gain says nothing about the pipeline. We knew this, and put a
   note beside the figure instead of changing the figure. The peers never got the kernel at all.
2. **torchft often trained with two of its three groups.** One constant of 1 s in our harness was both its heartbeat timeout and its join timeout, so a
   quorum left out any healthy group that was a second late. The audit measured 45 to 50% of the ideal that way, and 65 to 72% with 5 s.
   The loss curve was right, since the other groups took over the batch, and the harness checked nothing else.
3. **torchft was published only as 3 pipelines of 4 stages.** With our GEMM it is faster as 12 replicas with no pipeline stages.
4. **Smaller things.** Only our workers had one malloc arena and a frozen garbage collector. An older revision was timed without its C kernels, because nothing built them.

| share of the ideal | as published | like for like |
|---|---|---|
| 64 hosts, no faults | 98% | 51% in our runs, and 54 to 55% in the audit |
| 512 hosts, no faults, at `ab323dc` | 72% | 35%; the audit measured 44% at `31758e7` |
| 12 cores, no faults: Unbroken, torchrun, torchft | 76%, 62%, 56% | 66%, 59%, 72%; in the audit 64.5%, 65.6%, 70.4% |
| 12 cores, a fault a minute | 71%, 45%, 48% | 70%, 51%, 69% (10 faults) |
| 12 cores, a fault every 15 s | 66%, 5%, 37% | 59%, 12%, 38% (32 faults) |

In the rows for 12 cores, the two columns are from different machines. [benchmarks/README.md](../benchmarks/README.md) has the ranges.

## The choice

- **One variable chooses the GEMM for every side.** Baselines load their job through `load_like_for_like` in `benchmarks/harness/plain.py`, and any later speed-up that a plain loop
  could have belongs there. We dropped the separate switch for the ideal, because with two switches the unfair pairing was the default.
- **Every worker of a peer reports each step that it trained,** and every result includes the count of workers that trained. This found a further bug at once: in a short
  run with a join timeout of 5 s, only 2.7 of torchft's 4 workers trained, because one group began before the other had started. With no faults, torchft's
  coordinator (its "lighthouse") now waits for all groups.
- **Unfair results were removed, not annotated.** Their raw files are in git history at `31758e7`. Ratios between two variants of Unbroken are still valid, and are kept.

## Wrong guesses

- We thought that a note under a figure is enough. Readers remember the figure.
- We thought that two sets of 12 cores on one virtual machine are independent. When one set fell idle, steps on the other went from 1.2 s to 0.9 s,
  and that run reached 117% of its ideal. Keep the load on the other cores constant, or use one set.

## Not done

- The storm at a fault a minute rests on 10 faults, where we require 30. Its runs did not rotate the order of the trainers.
- torchft with stages has not been through the storms again. With no stages it loses about 7 s to each crash, and with stages it might lose less.
- The peers have not been run under faults on a cluster, nor torchft on a cluster at all.
