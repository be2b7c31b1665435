# The tail of a step: who steals work, and who gets none

**Problem.** On 497 hosts, half of the workers had run their last pass at 7.83 s, and the last at 8.86 ([where-the-time-goes.md](where-the-time-goes.md#the-second-table)).
[Rerouting](rerouting.md) had gained 1.6 ± 1.6% on real hosts.

**Result.** Four changes, each chosen by replaying those hosts. Rerouting is deleted.

| change | its gain by itself, in the replay | on real hosts |
|---|---|---|
| The helper offers, to one peer at a time (`plan/offload.py`) | 1.2%, and 3.0% with half the batch | no gain shown: see [below](#real-hosts) |
| A two-way pipeline's later groups get more workers (`two_way_shares`) | 1.5% at either batch | not run: it applies above 128 hosts |
| A worker whose passes keep stalling keeps one micro-batch (`balancer/unsteady.py`) | 1.5% with half the batch, and 8% on a pool like our worst | no gain shown, in two short runs |
| The slowest members of the all-reduce add up nothing ([short-steps.md](short-steps.md)) | 1.6%, and 3.3% | 0.15 s |

Together they should take cluster-512 from 63% of the ideal to 65 or 66%, and from 50% to 53 or 54% with half the batch. **That misses the targets of 70 and 60%.**

[A later experiment](the-calm-step.md) found that stealing as a whole is worth 8 to 11% on real hosts.

## The replay

`benchmarks/stealing_model.cpp` at commit `1ecccbae` plays a step pass by pass, with the load reports and the all-reduce's four hops. Each host replays a real one's speed, in steps of 20 ms, and its time in the all-reduce.
Under the old rules half, 90% and the last worker end at 7.77, 8.07 and 8.67 s, and a step takes 9.24 s, where the real one took 9.39. With half the batch it is 5.58 against 5.93, so it is too hopeful there.
Figures are seconds a step, as means of 80 to 120 steps, with standard errors of 0.015 to 0.03. Each row is against its own baseline.

| | cluster-512 | half the batch |
|---|---|---|
| **before** | **9.24** | **5.58** |
| offers from the helper, with no rerouting | -0.11 | -0.17 |
| rerouting on top of that | -0.03 to -0.05 | 0.00 to -0.05 |
| the slowest member of each row adds up nothing | -0.15 | -0.18 |
| groups of -3, 0, +3 and +4% capacity | -0.13 | -0.08 |
| **those three, without rerouting** | **8.88** | **5.20** |
| *and on top of those:* | | |
| smaller quotas for slow hosts, by the cube of their slowness | -0.02 | -0.03 |
| leaving out the hosts below 0.55 of the usual speed | -0.01 | -0.03 |
| an offloaded result that goes straight on | +0.02 | -0.01 |
| judging lateness by the wall clock, and not by passes | 0.00 | +0.01 |
| helpers that keep their sums open until the whole row is done | | +0.01 to +0.03 |
| a quota for each chunk, in place of one for both | -0.01 | |
| *bounds, which no design reaches:* | | |
| an offload repeats no forward pass | | -0.04 |
| no host is ever below 0.6 of its own mean, which is all that repeating a stalled pass elsewhere could give | | -0.08 |
| every worker knows its peers' queues at no cost | | -0.10 |

Also level or worse: offloading deferred weight gradients, running them early on a late worker, giving slow hosts the early micro-batches, and other priorities or in-flight limits.

The real planner, balancer, scheduler and router, driven by the same hosts (`stealing_replay.py` in that commit), agree. With half the batch and the first two changes, four seeds took 5.03, 5.10, 5.16 and 5.18 s, against 5.06, 5.36, 5.27 and 5.18 before.
With all four they took 4.93, 4.91, 4.88 and 4.88 s, or 6% less. With the whole batch, three seeds took 8.64, 8.60 and 8.65 s, against 8.77, 8.85 and 8.87, or 2.3% less. The first replay expects 3.9% there.

## Why the helper offers

An offer used to stand until it was renewed, and every late peer could use it. **More offers made steps longer,** even free ones. We take the cause to be that a host that stalls cannot correct its offer, so several peers hand it work at once.
Now a helper has one offer open, made between two passes, and the owner answers it with exact knowledge of itself. The optimum is flat: no threshold that we tried moved a step by more than 0.07 s.
A helper counts its own memory, so it reserves room for one quota of offloads, where it reserved that for each peer.

Rerouting would add under 1%. It needed return addresses, relayed gradients, two more peers and a rule for two-way pipelines, so it went. Commit `79db420e` has it.

## Later groups

The last of four groups gets its first input 0.25 s late, and its last gradients have three stages to go. Yet the planner gave the first group the most workers, since its local search moves one worker at a time and newcomers went by work alone.
The tilt is 2% a group, and less with over 17 micro-batches a worker. It gained 0.7% with 32, and 0.8% on 128 hosts, but nothing with 4, and only 0.4% on 997 hosts.

With the new guess, the planner chose ten lopsided chunks for 997 hosts, with no block in the first. **The replay took 17% longer for those.** The formula had no term for a stage that runs out of its first chunk's work before its second chunk has any.
It has one now, which is zero for cluster-512's even cuts. Two wrong cuts, of 1 to 7 and of 2 and 6 blocks, cost 0.31 and 0.15 s with half the batch.

## Hosts that stall

The first pool's worst hosts were slow, and stalled for up to 1.2 s. A later pool of 128 had three hosts that spent 8 to 20% of their passes in stalls of up to 1.7 s, at mean speeds of 0.6 to 0.9. Half the batch, on 497 hosts drawn from each:

| | the first pool | the later pool |
|---|---|---|
| with the changes above | 5.22 to 5.25 | 5.72 to 5.82 |
| smaller quotas by mean speed; by its variance between steps | -0.03; not run | -0.11; -0.17 |
| 0.3 of the quota, by time in stalls, but such a host still helps others | +0.01 | -0.19 |
| the same, and it helps nobody | +0.01 | -0.43 |
| **one micro-batch, by each step's longest pass, and it helps nobody** | **-0.08** | **-0.45** |
| the same, forgiven as quickly as it was charged | -0.08 | -0.22 |
| left out from the start, by one who knows | not run | -0.68 |

A vote now has the worker's longest pass. What exceeds 1.75 times its group's median is a stall, so a job's own long passes count against nobody.
A worker is relieved when its mean stall exceeds the time that its work saves its group. That needs two stalls, and takes at most a sixteenth of a group.
The real classes on 128 such hosts took 3.13, 3.18 and 3.33 s with the rule, and 3.31, 3.27 and 3.54 without. On a fourth draw it relieved nobody, and changed nothing.

## Real hosts

The replay's messages have a fixed price, and its hosts do not disturb each other. Do real hosts agree? And why does the training thread need 16% more processor time than the plain loop, which one machine does not show?

Commit `bf9b176f` switched three rules from step to step on 128 hosts, with half the batch and eight stages. It passed `verify`, and step 10 has the hash of earlier versions. That was the later pool, and **its stalls drowned the effects.**

| ms a step, of 3,200 | all 103 steps | the 72 under 4 s, with no new layout |
|---|---|---|
| offers from the helper, against pushing with rerouting | -384 ± 180 | +53 ± 75 |
| smaller quotas for slow hosts (not kept) | +102 ± 180 | +20 ± 74 |
| a quarter of each row adds up nothing | +52 ± 180 | -90 ± 74 |

The four longest steps without a new layout, of 4.8 to 7.4 s, all had the old rules. In the one that we traced, a stalled host offloaded nothing, probably since its peers had closed their sums. That can happen under the new rules too.
The coordinator also suspected stalling hosts 21 times and took them straight back, which made 29 layouts. `Stalls` leaves a host out only if it loses a fifth of the time, whatever the run's size. That is open.

**A race on 64 hosts showed no gain.** With half of cluster-64's batch, steps 5 to 12 took 5.17 s at `79db420e`, and 5.15 and 5.22 s at `3a3709f6`, which has all four changes. The hashes were equal.
Steps 2 to 4 were slower in the new runs, 6.1 and 5.7 s against 5.3, and we did not trace why. Time ran out before the second old run and before `verify`.
Groups of 16 have one row and no tilt, so the replay expects only 1 to 2% there, which three such runs cannot resolve. Nothing was timed on one machine.

## What stands in the way

With all changes, the replay's 8.88 s are 7.30 of passes, 0.42 of waiting, 0.73 from the median worker's last pass to the last one's, and 0.43 for the all-reduce and the decision. 70% needs 8.5 s, or 8.35 in the replay.

- **The passes take 1.3 s more than the ideal,** which is more than the whole tail. `perf` on two real hosts found 79 and 80% of a worker's time in PyTorch's kernels and ours, against 93% of the plain loop's on one of them. The rest is mostly Python, with cold caches.
  On a third host the GIL was held for 8% of the wall time: 2.9 in passes, 1.8 by the network thread, 1.1 in the all-reduce and 0.7 for hashes of the state. No function had 0.3, so only fewer messages, or a transport and a pass without Python, would gain much.
  Splitting a backward pass costs 4.6 ms of 145, and pays.
- **The tail is not a matter of policy any more.** The three bounds above add up to 0.2 s. The rest is the change in 497 hosts' speeds during the last second, whose work is bound to its host.

## Wrong guesses

- That slack for slow hosts must help. It first lost, because a host with slack is ahead, and so was handed the others' work.
- That small chunks on the way down would shorten the drain. They starve their stage at both ends of the step.
- That repeating a straggler's last passes would be the large gain. The straggler must still deliver its sums.
- That 104 steps of 128 hosts would resolve 1%. They resolved 2 to 5%.
