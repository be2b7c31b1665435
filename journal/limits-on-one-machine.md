# What is left to gain on one machine

**Problem.** We were level with torchft on local-12 and a little ahead on llama-12, where the targets are 1.1 and 1.2, and 2.0 in a storm. The guards' cost was unknown, since two runs of one commit differed by more than it.
We built a finer instrument, found that a storm's cost lies in narrow groups, and tried five ways to shorten the calm step. **None of those five was worth keeping.** [The results](../benchmarks/README.md#on-one-machine) have the final figures.

## Why runs differed so much

The machine's 32 virtual cores are not independent. With the other 20 idle, the ideal of local-12 was 33,416 tokens a second, and our step took 1.03 s. Minutes before, beside another run, they were 27,772 and 1.31 s.
The last series had local-12 beside llama-12, whose starts and pauses fell on one contender or another by chance. That is enough for its range of 0.82 to 1.32.
Now both halves of the machine are kept busy: with the same contender, or with us and the peer.

**torchft's storms were unfair to it.** Its first group took step 1 alone, which started the clock, and the others then had to copy its state. Now all wait for each other once.

## The guards' cost, by alternate steps

In commit `653364f0`, two runs go side by side through the same data. In each step one leaves out what the other does, in four orthogonal patterns. So each step is paired with itself, and the machine's drift cancels.
The table has the change in a step's time, with its standard error, over 80 and 40 steps. Both runs had the same bits.

| | local-12 | llama-12 |
|---|---|---|
| spot checks | +4.4 ± 0.8% | +6.4 ± 1.6% |
| the hashes of the state before a vote and an update, of messages and of sums | +1.6 ± 0.8% | +2.5 ± 1.6% |
| **all guards, where the target is 3%** | **6.0 ± 1.1%** | **9.0 ± 2.3%** |
| lending sums, in place of copying them | 0.0 ± 0.8% | **-4.3 ± 1.6%** |
| running a sampled pass's second half at once | -0.6 ± 0.8% | -1.3 ± 1.6% |

The hash after an update was never left out, since it is part of a step's result. Nor were the checksum that the sum's kernel takes on its way, and the start of the checkers.

**The target is out of reach while each layer is checked in each step.** That is one more micro-batch: 2.1% of local-12's passes, 4.2% of llama-12's, and 6.3% of SmolLM2's at a batch of 16.
We had hoped that idle cores would absorb it. But the checkers' processor time, 2.5% and 4 to 5% of the cores', shows up in full, probably because a virtual core that is idle lends its speed to the others.

**Lent sums stay.** On local-12 an all-reduce is only 5 ms of work.

## Wide groups in a storm

A V on 12 hosts has groups of three, so one host at half speed takes a sixth from the whole pipeline, and a lost host forces new cuts. A two-way pipeline has groups of six.
The planner tried it only between machines, or for uneven layers, since it takes more memory and gains nothing in a calm run. Now it also tries it for separate hosts on one machine, such as containers.

| local-12 on 12 hosts, side by side | the V: tokens/s, layouts | two-way | ratio |
|---|---|---|---|
| no faults, twice | 21,108; 21,193 | 21,408; 21,465 | 1.01, 1.01 |
| a storm with four slowed hosts | 12,624, 23 | 13,884, 16 | 1.10 |
| a storm of crashes | 14,843, 18 | 15,530, 16 | 1.05 |

The first storm's V was slower, and so met one more fault. The price is memory: 544 MiB for 510, by [an earlier measurement](waiting-for-the-slowest.md#layouts). One host's workers keep the V.

## What did not pay

On local-12, a worker's processor time was 2.09 times that of its GEMMs. A plain loop's was about 1.56 times at the job's micro-batch, and 1.47 at its best. Half of our extra is the interpreter, in 78,000 calls a step.
By `cProfile`, which inflates them, the largest groups take 4.4% of a step (loading, on the stage that has both ends), 2.2% (three hashes of the state), 1.9% (around the sum's kernel), 1.7% (sending) and 1.2% (receiving).

| option | gain | verdict |
|---|---|---|
| Run a sampled pass's second half at once, so that its check need not wait for the step's end. | The table above. | It checks less: no sample would show that a later pass spoils a deferred one. |
| Fetch the next part of a GEMM's right factor while tiles are computed (`0f716ae2`). | 0.98 to 1.05 on one core with cold weights, and 1.00 in the median of 36 products. | Reverted. A plain loop would have had it too. |
| Give the worker's heap huge pages again after the fork, with `MADV_COLLAPSE`. | The interpreter's time fell by 9%, and the worker's by 2%, against a replica in the same run. | It unshares the fork server's pages. |
| The same for PyTorch's code as well. | 0%, and 310 MiB more. | No. |
| Keep the target that a V's first chunk has loaded for its last. | Half of the loading: 1 to 2% by our estimate, and more for images. | Not built. A load may leave a value for the loss, and on one host the second load is the only witness of the first. |

The last three were measured on a busy machine, and the GEMM there too.

## The second layout of llama-12

We scaled the head in a real profile. The planner puts a third block beside it once the head takes less than about 2.7 blocks' time, where real steps give 4.7. After two steps the run corrects that, but its peak has then risen by the block's 78 MiB.
The preflight's ratio is too low, 3.95 in that profile, because only the head gets real gradients, whose [zeros the GEMM skips](zeros-in-gradients.md). The blocks get noise. A busy machine does the rest: it has given 2.4.
That fits the earlier runs' peaks, but we changed nothing. One later run had a second layout, whose cuts we did not record.
