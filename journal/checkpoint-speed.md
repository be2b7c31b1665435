# Checkpoints without a stall, and a faster export

## The problem

With a billion parameters, training waited several times as long for a checkpoint as a copy in memory takes, and `export` took five times a copy on the disk.
The copy itself is cheap, and fresh memory is not. For 1 GiB, a copy into used memory took 0.08 s of processor time, into fresh small pages 0.6 to 0.7 s, and into a temporary file 0.5 to 0.7 s.
A virtual machine that returns free pages to its host pays 0.9 s even with huge pages.

## What was tried

Each row is one run of a 3.4 GB checkpoint on two cores of a busy machine.

| change | before | after | kept? |
|---|---|---|---|
| A mapping of huge pages for each shard. By itself it was seven times as fast as `bytes.join`, but workers' heaps have huge pages already. It was never committed. | stall of 1.9 to 2.3 s | 3.0 to 3.5 s | no |
| No copy when the attempt begins, and no hash. Shards are copied in the background, and the next update waits only for what is left. | the same | 0.01 s | yes |
| `export` skips the shards that have only the optimizer's state, and reads, writes and syncs on four threads each. | 4.7 s after the imports | 1.8 s | yes |
| Huge pages for the export's tensors. | 1.8 s | 1.2 s | yes |

The background copies of a large state are also put off while checkpoints take less than a step, so that each shard passes through memory that was just used. That gain was not measured by itself.

A shard is always copied before it is hashed and written. Writing from the live tensor would save that copy, but a layer that changes a weight and then changes it back could leave a wrong file with the right hash.
As it is, such a job loses one attempt, and its workers then copy first, until the next coordinator.

## Results

`benchmarks/checkpoints.py`, on a machine of 32 cores that ran only its two settings, side by side. The commits took turns.

| | 11de66a | now | a plain copy |
|---|---|---|---|
| stall, 12.6 GB on four workers | 1.20 to 1.54 s | 0.00 to 0.03 s | 0.42 to 0.69 s |
| export | 15.6 s | 6.8, 5.7, 6.2 s | 2.7 s beside 11de66a; 3.1, 3.7, 3.9 s |
| llama-12: stall of a worker | 77, 62, 71 ms | 8, 6, 6 ms | |
| llama-12: background work of a worker | 3, 80, 44 ms | 112, 221, 104 ms | |
| llama-12: in all, with a checkpoint every 10 steps | 0.11, 0.28, 0.25% | 0.19, 0.45, 0.19% | |

Two of 11de66a's three large runs did not end within the benchmark's limit of 200 s, so its first two rows are of one run.

- The work has moved, and has not gone. With one core for each worker, llama-12 pays no less than before, within the noise of that difference of two sums. It now also makes copies for its peers, which 11de66a did not.
- A step that is shorter than the copy of a share still waits for the rest of that copy.
- `export` misses its target of 1.5 times a copy, with 1.5 to 2.2. Importing PyTorch takes 1.4 to 2 s of it. Left to try: copying the bytes without PyTorch when no type or name changes.
- `export` no longer notices damage to a shard of 4 MiB or more that has only the optimizer's state. `verify` does.

## Keeping every Nth step

An ordinary checkpoint may slip to a later step, or be abandoned after training has gone on. For `--keep-every`, that would leave holes just when faults occur. So training waits until that very step is committed.
The wait could overlap one more step, but an abandoned attempt would then need a second way to begin. The ledger marks the checkpoint as permanent, so a later change of the flag deletes nothing.
