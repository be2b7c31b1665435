# The promises, checked after the redesign

Four mechanisms replaced the trials, the guesses about a run's identity, the memory of ties and the samples of data: [the sealed update](sealed-update.md), [the ledger](ledger.md) with
[launches](launches.md), [evidence](evidence.md) and [pins](pinned-data.md). Two testers and a reader, who wrote none of that code, then tried to make it lose a save or answer wrongly.
They did so many times, and most of what they found was new. Each such finding now has a fix or a refusal, or is among [what remains](what-remains.md).

## What the testers found

| kind | examples | what we had got wrong |
|---|---|---|
| A confirmed checkpoint was lost | A late upload overwrote another shard. A woken host of 11de66a pruned a converted run. Going back by itself chose a damaged checkpoint. | Shards that move between writers broke the rule that a path always has the same bytes. We had deleted the code that turns old hosts away, as if it only kept them running. |
| Wrong weights, with status 0 | Clipping by device passed the seal. Edits went unnoticed in SQLite, Parquet and linked files. Forks took a retracted checkpoint, or mixed up optimizers' state. | A stand-in could be told from a real tensor. Libraries in C open files unseen. Forks matched state by position. |
| A wrong export | LoRA with an overridden configuration, or forked onto another base. | An adapter was assumed to fit the model that it names. |
| A false refusal | A schedule that reads a configuration. A copy of a `datasets` cache. | The walk of all that an update can reach followed far more than the code uses. |
| A hang | An upgraded run with room for only four checkpoints. An adopted checkpoint whose manifest had other bytes. | The new default needed more room, and a manifest's bytes depended on the order of reports. |

Four findings came from the fixes of earlier ones. The testers did not try a loss of power, NFS, or more than a few hosts.

## The recorded audit

Each run had a new seed and four cores. The first row ran beside other work.

| commit | runs | held every promise | the others |
|---|---|---|---|
| 8053d20 | seeds 5101 to 5108, four on each store | 7 | Seed 5105 had an eviction after 2.24 s of 2, with two hosts lost in turn. It also had wrong bits, which a spot check found and put in doubt: two of the recorder's flips had cancelled, which makes a wrong gradient and not a wrong state. |
| c3a41bd | seeds 5201 to 5204, on both stores | 5 | No wrong bit and no lost save. In 5203 on S3, three coordinators were lost in turn, and two evictions took 7.06 s and 6.07 s of 5. In 5201 on a directory, a failover evicted a healthy worker, while the recorder was starved for up to 0.44 s. 5204 on S3 was starved for longer, and has no verdict on times. |
| c3a41bd | seeds 5205 to 5212, on both stores | 11 | No wrong bit and no lost save. 5211 and 5212 had late evictions around failovers on both stores, the worst after 3.76 s of 2. In 5208 on S3, a worker's process ended unkilled during a `--from-save`, and its host did not print two steps. |

At first the checker did not know that an update which loses its witness is computed again, and called that a needless restore in three runs of the first row. The row has the verdicts of [the corrected checker](changed-tests.md).

Of the 143 scripts that reproduce earlier losses, wrong answers and hangs, 134 passed at 8053d20. Four of the others do not come about at 11de66a either.
Five have lost their triggers to the new design, and pass with the least change that gives them back.

## A real model

`examples/smollm.py` trained SmolLM2-135M-Instruct for 20 steps on token shards, at 8ebd2b8, on six workers in two stages. One worker was killed, one was frozen for 12 s, and the coordinator was killed.
Every step and evaluation had the reference's bits, with no restore. In transformers, the export had the run's held-out loss of 2.995582. With `--stages 2` alone the planner chose three stages, with the same bits.

## Speed

On local-12's job, four alternating runs of 11de66a and 03c8449 had the same hash. The machine became a quarter faster after the fifth run, so the medians say nothing. The pairs show no difference in a step.

| | 11de66a | 03c8449 |
|---|---|---|
| median step, s | 1.393, 1.335, 1.363, 0.987 | 1.362, 1.330, 0.990, 1.012 |
| step 1 after, s | 9.95, 9.50, 10.17, 8.06 | 8.87, 9.13, 7.84, 7.99 |

## The source grew

We expected src/ to lose 3,000 lines. It went from 46,425 to 52,275: 10,910 were deleted, and 16,760 added. Only `preflight/` shrank, by 2,074.

- The estimate had no forks (about 750 lines), no Hugging Face adapter (1,400), and no checkpoints that outlive their writers (1,250).
- A mechanism is longer than its prototype, and must also read what older versions stored. `data/` has 1,400 lines, most of them for finding the files that libraries read.
- The new code is written out, with named states and comments, where the old was compressed.
- The testers' findings added about 1,000 lines.
- [Simpler ties](evidence.md) saved 40 lines, and failed 50 of 394 scripted cases.

## No GPU

Five requests for a GPU found none free, so the probes for CUDA have still not run.

## Later runs

The recorded audit, with the watchers. No run had a wrong bit or lost a checkpoint.

| commit | held | late evictions, at a deadline of 2 s |
|---|---|---|
| 4bea92b5 | 5301 (directory), 5303 (S3) | 5302 (S3): 2.43 s, with three of six hosts frozen. 5304 (directory): 3.74 s, with five cut off |
| 547cbf3b | 5311 and 5315 (directory), 5302 and 5314 (S3) | 5313 (directory): 3.5 s, with five cut off. 5312 (S3) gave no verdict |

At 46c83b15, `examples/smollm.py` again had the reference's bits through a kill, a freeze and a lost coordinator, now on `TokenShards`. Its export loaded in transformers.

Of the 186 reproducers of earlier bugs, 171 passed at 547cbf3b, on a machine that another program was running out of memory. Three more passed once it had stopped.
One showed a real regression, since fixed: a worker was evicted while a spot check copied a frozen table of 2 GiB. The other eleven have [lost their triggers](changed-tests.md).
