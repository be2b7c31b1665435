# Newcomers, churn and large mixed pools

## A newcomer does no harm

**Problem.** Only a newcomer that was smaller than the others had to justify its place. We replayed 1,352 joins of equal workers through the planner, on 140 random jobs.

| | joins that left more layers on one worker | predicted over 3% slower, with no holder gained | newcomers left as spares |
|---|---|---|---|
| before | 18 | 55 | 0 |
| now | @JOINS@ |

We had guessed at rounding, and most were that: 3 to 8%, with fewer micro-batches than workers. But some were 1.3 to 1.7 times slower.
A stage's in-flight limit counted all later workers, so one more in the last group raised the first stage's need. If that no longer fitted, all limits were halved.
By Little's law only the pace of the slowest group matters. So the cost model now also tries limits that count later workers as far as they are busy, and two levels between the full limit and half.

What remains falls under one rule (`Planner._is_acceptable`). A newcomer may cost 3% or 50 ms, which is the prediction's error, and a quarter if it is a layer's second holder.
Our first version let a second holder cost anything, and a small host then made a run three times slower. A worker of a machine that is in the run already is always placed, since `--workers 4` should mean four.

Nine hosts trained as 3, 4 and 2 because the penalty for a narrow group was capped, and so was the same for two workers as for three. A group of two now costs 3% more.

## Churn

Nine real hosts train twelve blocks in three stages, with passes that sleep. Every 20 s a random one is killed, and a new one is started. Each figure is one run of 120 s on a shared machine.

@CHURN@

**The cause that was the planner's.** After the first loss it cut the model anew for eight hosts, as 3, 2 and 4 workers. It never went back: the 9% to gain were less than its penalties for moving state.
One of those is for speeds that drift, and it no longer applies when the run has just grown. Together with the penalty for a group of two, every join now restores the best layout.

What one replacement costs now, against a calm step of 1.65 s:

| | seconds | at the least |
|---|---|---|
| the interrupted step, in which two workers do the work of three | 0.85 | 0.3 |
| three steps with eight hosts, while the new one starts | 0.65 | 0.6 |
| two changes of layout | 0.7 | 0 |

We did not build a join in the middle of a step. A learner waits half a step on average, which costs 0.1 to 0.4 s here, and a quiesce costs about as much. It would pay with steps of ten seconds.

## A few hosts that draw most faults

A machine that has dropped out twice in half an hour counts as unreliable (`coordinator/balancer/losses.py`). The swap that gives a group a second rack also gives it a reliable holder.
A new coordinator starts without that record.

## Large mixed pools

**Problem.** A third of such a pool stayed spare. Cuts were fitted to groups of equal size, and the workers that were added afterwards raised the limits beyond what fitted.

A worker holds activations for as long as the later stages take, so the last stages need the least memory. `plan/chain.py` therefore builds a pipeline from its end, with the smallest workers first.
Each stage's limit is then known when its layers are chosen. With sites, the pipeline may turn round and go back through them on their small hosts.

These are the cost model's step times for 1,000 workers, 80 blocks of 12 million parameters and 2,048 micro-batches, and processor seconds for a first plan on a busy machine.

@BIG@

Equal hosts gain too if their memory is tight, since balanced cuts had ignored that the first stages need the most.
Our first version also ran all the older guesses, and searched again without each site. That took 2 to 4 s for the last row, in the coordinator's loop.
