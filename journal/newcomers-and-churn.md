# Newcomers, churn and large mixed pools

## A newcomer does no harm

**Problem.** Only a newcomer that was smaller than the others had to justify its place. We replayed 1,352 joins of equal workers through the planner, on 140 random jobs.

| | joins that left more layers on one worker | predicted over 3% slower, with no holder gained | newcomers left as spares |
|---|---|---|---|
| before | 18 | 55 | 0 |
| at first | 0 | 26, each by under 50 ms | 43 |

We had guessed at rounding, and most were that: 3 to 8%, with fewer micro-batches than workers. But some were 1.3 to 1.7 times slower.
A stage's in-flight limit counted all later workers, so one more in the last group raised the first stage's need. If that no longer fitted, all limits were halved.
By Little's law only the pace of the slowest group matters. So the cost model now also tries limits that count later workers as far as they are busy, and two levels between the full limit and half.

What remains falls under one rule (`Planner._is_acceptable`). A newcomer may cost 3%, which is the prediction's error, and a quarter if it is a layer's second holder.
At first any newcomer could cost 50 ms, and those added up. In another sweep of 1,280 joins, 65 were then over 3% slower with no second holder gained, by up to 22%. Without that allowance none was, and 228 layouts had a spare, against 119.
We then let a third holder keep it (`2514e67c`), for fear that two machines would turn away the third that a tie needs. That left 31 such joins, of up to 10%, and 183 layouts with a spare.
A tie plans for all workers afresh, and so takes in a spare. So `a4edf36f` dropped the allowance, and none of the 1,280 joins was over 3% slower without gaining a second holder.
But a third equal host then stayed a spare where `bbf2f81a` places it, and two older fault tests passed only once they asked for less. We reverted it: a third holder is worth 50 ms, and such joins remain: 33 in the same sweep at `05fb316f`.
Spares are planned for together, so several may get in where one did not. A step of under 0.1 s turns nobody away. No prediction has the whole copies that a pair forces on all workers, so a last third holder gains more than it is credited with.
Our first version let a second holder cost anything, and a small host then made a run three times slower. A worker of a machine that is in the run already is always placed, since `--workers 4` should mean four.

Nine hosts trained as 3, 4 and 2 because the penalty for a narrow group was capped, and so was the same for two workers as for three. A group of two now costs 3% more.

## Churn

Nine real hosts train twelve blocks in three stages, with passes that sleep. Every 20 s a random one is killed, and a new one is started. Each figure is one run of 120 s on a shared machine.

| the hosts' memory | version | calm step | step under churn | share |
|---|---|---|---|---|
| ample, with `--stages 3` | `bbf2f81a` | 1.74 s | 1.93 s | 90% |
| | `fd492f3f`, while other work shared its cores | 1.65 s | 2.34 s | 70% |
| | now | 1.67 s | 1.86 s | 90% |
| 500 MiB, which holds four of twelve wider blocks | now | 2.24 s | 2.95 s | **76%** |
| 480 MiB, which gave four stages of 2, 2, 2 and 3 | now | 2.51 s | 3.09 s | **81%** |

**So the target of 85% was missed where memory is what demands three hosts.** The audit's 68% was probably such a case. We did not run the older versions on it, and the machine became busy during both of our runs.
The second row's 70% is mostly that other work, and we first took it for the baseline.

With 500 MiB, one replacement costs 4.8 s, where the target allows 3:

| | seconds | at the least |
|---|---|---|
| the interrupted step, which started over. Probably the 17 MiB for a repair did not fit | 2.7 | 0.4 |
| one or two further steps in which a pair does the work of three. No other cut fits | 1.1 | 0.5 |
| the first two steps with the newcomer | 0.9 | 0 |

Nearly all of those 17 MiB were the all-reduce's separate totals. A worker without room for them now keeps only what it has sent, and its step can be repaired until its own all-reduce begins.
We had meant to make the planner leave room, which would have slowed the calm run. Three pairs of runs then followed, side by side on a quiet machine, each with 500 MiB and three replacements in 60 s:

| version | calm step | step under churn | share |
|---|---|---|---|
| `79db420e` | 1.87, 2.04, 2.08 s | 2.35, 2.37, 2.41 s | 80, 86, 86% |
| `05c427ad` | 1.87, 1.98, 1.96 s | 2.24, 2.41, 2.41 s | 84, 82, 82% |

**So 85% was still missed there, and the two versions do not differ by more than the noise.** All nine losses of the newer one were repaired. We did not record that for the older, which may have had the room on that machine.
A replacement now costs 2.5 to 3.7 s, with one of 5: about 1 s for the repaired step, 0.8 s for each of one or two steps with a pair, and **0.4 to 1 s for the newcomer's first step.** [That last is explained below.](#a-newcomers-first-step)

`05c427ad` also let a newcomer join in the middle of a step, as in a repair (`50ae0c4d`). Four of nine joins took that way, and a simulated step of 10 s fell below 9. But the whole runs showed no gain, so we reverted it.

**With ample memory,** the planner cut the model anew for eight hosts after the first loss, as 3, 2 and 4 workers. It never went back, since the 9% to gain were less than its penalties for moving state.
One of those is for speeds that drift, and it no longer applies when the run has just grown. Together with the penalty for a group of two, every join now restores the best layout.
We expected that to raise the share. It does not, since two changes of layout cost what the better layout gains in 13 s. It pays once the churn ends.

What one replacement costs with ample memory, against a calm step of 1.65 s:

| | seconds | at the least |
|---|---|---|
| the interrupted step, in which two workers do the work of three | 0.85 | 0.3 |
| three steps with eight hosts, while the new one starts | 0.65 | 0.6 |
| two changes of layout | 0.7 | 0 |

### A newcomer's first step

Traces of three joins, on a busy machine, showed why that step took 2.4 to 2.6 s where a calm one took 1.9. With low in-flight limits, the whole pipeline waits for the newcomer.

| cause | seconds | now |
|---|---|---|
| Each layer with an autograd function of the job's own is tried once in each process, which takes about three passes. This job's sleeping passes are such functions. | 0.35 | A snapshot says which kinds of pass its sender has cleared. A run without faults tries them no more often. |
| The learner had touched its buckets' pages in advance, but the load freed them. It counted room for builders and second copies, which a snapshot into built layers does not need. | 0.1 | They stay. |
| After steps with a pair, every worker expected another whole copy, and so did not copy its share in idle time. | 0.08 | A new layout forgets that. |
| The snapshot of 48 MiB. | 0.15 | Unchanged. |

We had guessed at a lazy import in the first backward pass. The three changes were timed only together, and the first helps only jobs with their own autograd functions or hooks.

These are all the runs since, with 500 MiB, each on eight cores, in pairs side by side with the same seed. The bits were not compared in them.

| the rest of the machine | `d14d9341` | with the changes | the newcomer's first step, before and after |
|---|---|---|---|
| only such runs, 60 s each | 86.2, 85.9, 87.0, 88.0% | **87.3, 87.4, 88.7, 89.3%** | 2.06 to 2.19 s, and 1.89 to 2.10 s |
| four runs of `large_state.py`, which kept the disk full of work; 80 s each | 77.9, 81.4, 77.3% | **78.6, 79.8, 80.2%** | 2.2 to 3.1 s, and 2.1 to 2.8 s |

Single runs on four cores of a busy machine gave 75.6% before, with traces on, and 86.3 and 88.7% after.

**So 85% is reached on a machine that does nothing else, and the older commit reaches it there too.** The changes add 1 to 2 points. The runs that gave 82 to 84% had not been on a quiet machine, as we wrote above:
they too ran beside `large_state.py`, and beside that the target is still missed. A new host then takes 6 to 12 s to start, and the pair has to work for longer.

That start is what is left. While a pair does the work of three, the run loses nearly a third of its time, so each second of a start costs about 1.5 points.
In two timelines a new host was ready after 5.3 and 6.2 s: 2.8 to 3.7 s to start Python and import PyTorch, 1.3 to 1.5 s for the preflight, 0.5 s to match the run and its data, and 0.6 s for the rest. It then waits for the step's end.

## A small host's preflight

A host that joins runs one backward pass of each kind of layer, to compare its gradients with the first host's. It now leaves out the layers whose state and sums exceed its memory.
It still runs every layer forwards, since each needs the outputs of the last. So it must have room for the largest layer's weights.

## A few hosts that draw most faults

A machine that has dropped out twice in half an hour counts as unreliable (`coordinator/balancer/losses.py`). The swap that gives a group a second rack also gives it a reliable holder.
A new coordinator starts without that record.

## Large mixed pools

**Problem.** A third of such a pool stayed spare. Cuts were fitted to groups of equal size, and the workers that were added afterwards raised the limits beyond what fitted.

A worker holds activations for as long as the later stages take, so the last stages need the least memory. `plan/chain.py` therefore builds a pipeline from its end, with the smallest workers first.
Each stage's limit is then known when its layers are chosen. With sites, the pipeline may turn round and go back through them on their small hosts.

These are the cost model's step times for 1,000 workers, 80 blocks of 12 million parameters and 2,048 micro-batches, and processor seconds for a first plan on a busy machine.

| workers' memory | step before | placed | step now | placed | plan before | now |
|---|---|---|---|---|---|---|
| 8 GiB | 238 s | 1,000 | 136 s | 1,000 | 0.17 | 0.12 to 0.22 |
| 3, 8 or 16 GiB | 225 s | 1,000 | 146 s | 1,000 | 0.42 | 0.31 |
| anything from 1 to 12 GiB | 438 s | 495 | 142 s | 1,000 | 0.84 | 0.27 to 0.45 |
| five kinds from 2 to 32 GiB, and 0.7 to 1.5 in speed | 127 s | 775 | 131 s | 1,000 | 0.53 | 0.22 to 0.36 |
| the same in three sites, at 1 Gbit/s | | | 133 s | 1,000 | | 0.31 to 0.40 |

With a model of larger weights and smaller activations, the last pool still has 145 spares. No such pool has run.

Equal hosts gain too if their memory is tight, since balanced cuts had ignored that the first stages need the most.
Our first version also ran all the older guesses, and searched again without each site. That took 2 to 4 s for the last row, in the coordinator's loop.
We tried to delete the older guesses for small pools too. Without them, 105 random pools of up to 20 workers were 7% slower on average, and one four times.

Of 275 random jobs on equal workers, 246 keep their layout, and 17 are predicted to be over 1% faster. Eight are 2 to 6% slower, and have a further holder for it.
