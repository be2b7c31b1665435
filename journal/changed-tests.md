# Fault tests that were changed

A fault test that is itself wrong may be replaced only by one as strict. Someone who had written none of the changes
below checked each. Three had lost strictness, and one of those hid a bug.

## The waits in `chaos`

**A wait ends when no host or no etcd is left (a21d29a).** The old check was wrong to charge a run that had no host, or
could elect nobody. The new one was too wide: any loss of etcd ended every wait, though a living coordinator needs no
etcd to evict. Now the coordinator has to be lost too. A wait that has ended so is not taken up again afterwards.

**The lease on top of the deadline.** That is needed at 1 s, since etcd grants no lease under 2 s. But it was given at
every deadline, so the default of 5 s allowed 8.6 s. From 5 s up there is no such allowance now, and docs/failures.md
states the limit below that. When faults overlap an election, the deadline still counts from the last of them.

The stricter check failed at once. A host that doubted a claim gave it a new lease, which at 5 s put the election off.
A doubt now keeps the claim's lease. These are the longest waits with four hosts on a busy machine, and the same lists
of six faults before and after. Of the faults that met the coordinator, 6 of 14 were late before, and 0 of 10 after.

| the coordinator's host | before | after |
|---|---|---|
| is frozen | 4.32 s | 4.00 s |
| is cut off | 5.21 s | 3.64 s |
| cannot send | 5.29 s | 4.07 s |
| cannot receive | 6.19 s | 4.19 s |

## The others

| change | was the old test wrong? | as strict? |
|---|---|---|
| `test_group.py` no longer checks the peaks (48cf454) | It tested an all-reduce that is gone. | Not quite: nothing checked directly that the barrier gives everyone the maximum. `test_exchange.py` does now. |
| The audit's newest save | Yes. A listing has no order. | Yes. Three saves must be left, and the last step among them. |
| The audit lets `status` say `dead` while the store is away | Yes. docs/saves.md said so before the audit. | Yes. Only answers that overlap the outage are excused. The thinned record could not fail this check, so a doctored one was added. |
| A long step may be followed by a new layout (d9ac2f8) | Yes. A slow worker is now meant to be relieved. | Yes. One layout until that step ends, no eviction, and also no repair and no step begun twice. |

The audit's first checker was never committed, so those two verdicts rest on [its account](audit.md) and on the code as it is.

## The simulation, from acace4c to bcb7786

No limit was raised, and no kind of fault or planted bug of acace4c was dropped. The scenarios are wider, so a seed means another run.

| change | verdict |
|---|---|
| `healthy` excuses an etcd that is away in a failover, or emptied in an election (7a96019, bcb7786) | Stricter than acace4c, which excused every fault of etcd. But it is a real limit, and docs/failures.md now says so. The excuse lasts for the whole run: bcb7786's took in 275 of 1,902 runs that emptied etcd and drew only harmless faults. 7a96019's looks redundant but is not, as seed 27152 showed. |
| A planted bug is tried only in runs with the fault that it needs (63230de) | As strict. They are some of the same 3,000 seeds. The sample is 1,000 runs again, after a while at 600. |
| `fencing` lets a course open a generation | Right. A course is new, and going back is still refused. |
| "Evicted as silent, but had just reported" ignores a deaf worker's reports, and the run's end | Right. Such reports are not meant to count, and an eviction at the end must still follow a fault. |
| A cut from a peer outside the layout holds up no exchange (7a96019) | Right. The real exchange takes nothing from a pupil. |
| The planted "a sum is kept that the repair does not count" gave way to another (646574c) | Both are newer than acace4c. The check that catches it is the same. |

## Errands and the new way to deal

The checker had written neither the changes nor the code that they test. The replacements in the last column are the
checker's own.

| change | was the old test wrong? | as strict? |
|---|---|---|
| `passes` in `test_repair.py` subtracts a forgotten forward pass (7b723cc) | Yes. An errand runs a forward pass twice on purpose, with no fault. | Nearly. It excused any forgotten pass, so a repair that dropped the survivors' forward passes that way would have got by. Now the same worker must also have handed that micro-batch to a mate. |
| `test_dealing.py` drops "as much of its home as fits" (1921844) | Yes. Workers have no home pipeline any more, and a bound on neighbours took its place. | No. Its bound of 3 is false: some speeds that it could draw give 4. The bound now follows from the quotas, for pools of any size, and each neighbour must be watched. |
| Even pools are rigid only if the micro-batches go round evenly (1921844) | Yes. The rest are dealt in stretches now. | As strict as the design allows. Otherwise the bound on neighbours holds. |
| "A missing worker's share goes round the others" was deleted (1921844) | Only in its exact list. | No. Nothing checked that a worker's micro-batches are spread over the step. It is back: nobody is ever two ahead or behind. The worst of its cases is 1.9. |

In the simulation, the passes of an errand had stopped springing the traps `pass` and `repair`. They spring them again.

## The crowd, and three others

The checker had written none of these changes.

| change | as strict? |
|---|---|
| `crowd.py` keeps its store in memory (fb19210) | **No.** The checks are the same, and its count of healthy evictions became stricter. But the move followed a failed run, and took away the slow store under which nine healthy workers were evicted. That cause is not mended, and a crowd on a slow store is now untested. |
| `crowd.py`'s faults last 1.5 deadlines, not 4 (5da26e0) | **Partly.** A lone late eviction is still caught, since a fault outlasts the 1.005 deadlines allowed. But the gap also went from 15 s to 25 s, so at most two faults overlap, where six could. A wait that runs into a later failover ends with its fault, before it can be late. Other commits took the deadline from 5 s to 20 s, and the steps from 50 to 28, so that on 20 cores only 6 of the 12 faults strike. |
| The "backward" trap hooks `split._engine_run_backward` (5123b3f) | Yes. The old hook no longer fired. The new one is at the same moment, just before the engine, in both halves of a pass. Only tensor subclasses go round it. |
| `cluster` in `test_cuts.py` gives each host its own link to `--dir` (005b9f5) | Yes. All links lead to one directory, and no assertion, fault or time changed. |
| `passes` in `test_repair.py` needs a hand-over too (39fd57e) | Yes, stricter: it excuses a subset of what it did. |
| `test_dealing.py` (39fd57e) | Yes. The old bound of 3 was false: speeds within its range gave us 4 and 5. The new one follows from the quotas, and the other changes only add cases and checks. |
| `restless.py` slows a worker 2.5 times, where the others had no pause (b8a08b7) | Yes. The tests wait until errands have happened, so they cannot pass without. |
| `test_errands.py` asked for errands in two spans of three, and for one repair in all, not one for each phase (dbe030e) | **No,** and with the milder slowdown it was not needed. The earlier assertions are back, and passed three runs of three. |

## The dashboard's port, and Slurm

The checker had written neither the changes nor the code that they test. Both tests passed for them.

| change | was the old test wrong? | as strict? |
|---|---|---|
| `test_junk_on_every_port_changes_nothing` starts the dashboard first, and takes the ports as a set (3b9b4ee) | Yes. A visitor now starts a process, so junk would change the family that it compares. | Stricter. The same junk must reach six distinct ports, not five. The dashboard's process must outlive it and still answer, and no traceback may be printed. |
| `tests/slurm.py` shortens the hold on a requeued job, and no longer lifts it (3c96e4b) | Yes, by [its author's account](launching.md), which was not reproduced: Slurm itself kills a job that starts at once. | Yes. The faults, the steps, every assertion and every time limit are the same. That the script ends its etcd is not tested: a check for that also passed without the script's `kill`, and was dropped. |

## The plain deadline in a crowd, errands again, and keepers

The checker had written neither the changes nor the code that they test.

| change | as strict? |
|---|---|
| `vigil.py` checks that a crowd's absent are evicted in time (c19e2ec) | Stricter: it only adds a check. With those evictions put off to two deadlines, it failed 1 of 6 aimed seeds of over 250 workers (4000044999). The suite's samples hold no crowd so large, so only longer runs use it. |
| `test_crowds.py`: a new peer is unheard by 3.6 s, not 11 s (c19e2ec) | Stricter. Both limits are shorter, and it now also checks that nobody is unheard too soon. |
| `test_crowds.py` drops "evicts no latecomer" (c19e2ec) | Yes, for the promise as it now stands. The old line asked for a wait beyond the deadline. A new test has 996 latecomers, and names the only three workers that may be evicted. It failed when we ignored who is vouched for. A healthy latecomer that no peer hears is no longer protected, by design. |
| An election's time counts against the absent (885f3a0) | It changed no test, and added none. The simulation does not run that line. |
| `test_errands.py` (fa066fe) | Yes. The file is again exactly what it was before dbe030e weakened it. |
| `keepers` in `test_plans.py` is a tuple (048726f) | Stricter. It asks for the same two workers, and now for their order, which `_keepers` sorts. |

## Two late changes

Checked by someone who wrote neither, by reading.

| change | verdict |
|---|---|
| The simulation's mail never loses a worker's letter to itself (`46eacbf`). | Right: `Mail.send` delivers those without a socket, whatever else was lost. Letters between workers are lost as before. |
| The tests of stopping save every 10**9 steps, not every hour (`5688be7`). | As strict: no assertion changed, and no periodic save can stand in for the one that they ask for. |

## The crowd's easing is undone

`crowd.py` has its earlier settings again: the store on disk, faults of the
default length every 15 s, a deadline of 5 s, and 50 steps. Easing them had
hidden failures instead of mending them. The restored form failed several times, and
[now passes](relays.md#1000-workers-on-one-machine).

## What two cores showed

At d696882, on two cores of a busy machine, 890 of 892 tests passed, in 77 minutes. One failure was the system's: after a slow
failover, a dead worker's replacement could be training before the dead one was evicted. It is now evicted when the replacement
reports, and that test is unchanged. The other is below. Both then passed on two cores, as did the tests added up to 7ca3393.

These were [checked later](#all-changes-from-d696882-to-8cc9969).

| change | why |
|---|---|
| `test_deaths_before_the_first_step_and_in_the_last_save` asks for `zb-h1`. | Its first fault strikes as a tied weight arrives. On two busy cores the planner chose `zb-v`, which sends none, so the test waited for a fault that could not strike. No assertion changed. |
| The search for a planted bug begins with the seed that caught it last. | It is the same set of seeds in another order. Four such tests took 224 s, and now take under 4 s each. |

## Relays and the farewell

Checked by someone who wrote neither the changes of d947b82 nor their code.

| change | verdict |
|---|---|
| The simulation's worker says farewell when it moves, and its coordinator then takes no hang-up. | Faithful, and as strict. The real farewell goes ahead of the close on one connection, and the real coordinator forgets that connection, so its end evicts nobody. No check, limit or seed changed, and a worker that never comes back must still be out in time. Without the farewell, seed 39753 fails as before. |
| The same, for a rival of a **lower** generation. | Faithful: both ignore the farewell's generation, and evict the worker for silence unless it returns. **But the mend is only half of the case.** We replayed seed 39753 with the second winner's generation made the lower, and etcd cut off for 9 s as it resigns. Its worker cannot find the first again, and is evicted as silent after 4.0 s. `healthy` catches that, so it is not hidden. docs/failures.md had dropped its warning, and has it again. |
| `test_crowds.py` drops `rest` from two sums. | As strict. The code no longer rests either, and the limits are the same. |
| `test_switchboard.py` follows the new classes. | As strict. It asks for the same one closed route, now as a set, and the same bulletins. |

These were [checked later](#all-changes-from-d696882-to-8cc9969). They are in tests that came with [the review of relays](relay-bugs.md), and were made after a failure.

| change | why |
|---|---|
| `healthy` under relays excuses "silent when the run ended". | The end waits for nobody, so it reports a worker that is just changing relays, as it does one with a hiccup. |
| It excuses what a coordinator decides while its own host is cut off from everything (seeds 6000000149 and 6000000311), and a partition. | No relay is at fault, and the coordinator cannot know. |
| In its runs with relays, `storm.py` watches a host anew once it becomes a relay. | A host has about 19 descriptors and a relay 27 to 42, so the change of role failed the check of growth. Both roles keep the same limits. |
| `test_relays.py`: a host no longer goes back to its first relay while the second answers. | That was a bug. |

## All changes from d696882 to 8cc9969

Checked by someone who wrote none of them, by reading and by replaying single seeds. What is not listed only adds checks, or moves or renames code.

| change | was the old form wrong? | as strict? |
|---|---|---|
| The test that asks for `zb-h1` | Yes. Its fault could not strike under `zb-v`. | Yes. |
| A known seed is tried first | No, only slow. | Yes. The seeds are the same. |
| The storm watches a relay as its own role | Yes. A change of role is no leak. | Nearly. The limits are the same, but a life that is split into two parts of under 30 s is not judged. |
| `healthy` excuses a coordinator that is cut off from everything, and a partition | Yes. It cannot tell that from dead workers. | As strict as without relays. The partition's excuse is older than the first commit. |
| `healthy` excuses "silent when the run ended" | **No.** A healthy worker is reported as evicted. | **No.** It costs no step, and is [still open](relay-bugs.md#still-open). |
| A host stays with the relay that works | It asked for the old design. | Yes. It also checks the way back. |
| `spares_the_end` judges the finishing coordinator's host | Yes. In seed 6000001607 a cut-off coordinator finished second, and the host of the first was blamed. | Yes. Each later `finished` is judged. |
| An eviction's reason became "out of touch", which `vigil.py` did not look for | Yes. In seed 6000000334 the worker was cut off at 3.6 s, froze, and was rightly evicted at 8.4 s. Only old reports had come. | **No.** With several faults, nothing caught a wrong eviction of this kind. **Restored:** `vigil.py` judges it by when the report was really made. |
| Seed 6000000444 is put down to the check | Yes. At 57c4a11 a fresh report arrived at 10.241 s, between the cuts, and the eviction came 4.0 s later. | The check is unchanged, and may raise that false alarm again. |
| The crowd's test with relays took another seed (3926dfe) | No. | It no longer asked that a host goes by a relay. **Restored.** |
| The stamps hid the planted "a held-up report counts as fresh" | | Its search found nothing in over a minute. It now switches off both guards, and is caught. |
| The stamps made other runs of `test_the_seeds_that_found_bugs_pass` | | **No.** All four seeds pass with their mend (75ad392) taken out, so they no longer guard it. |
| The second audit's two changes | Yes. Both were faults of its recorder. | Yes, by its own account, as the earlier form was never committed. Its test still shows both failed checks. |
| docs/saves.md asks for room for one more save for each failover | **No.** The audit held the system to what was written. | **No, the promise is weaker.** Abandoned saves are now removed, but not a lost coordinator's. The audit's check of four is kept. |

The new reason has one more effect: `Roster.outnumbered` counts only reasons that begin with "silent", and so not these evictions.
That is mended.
The three repairs above are the checker's own (79f6929), and someone else has read them. Two only add checks. The third plants its bug in both guards, since either now hides the lack of the other.

## Descriptors in the storm's runs with relays

At 8cc9969 seed 1000 failed: a worker among twelve gained 9 descriptors, where 8 are allowed. We ran that seed again and counted a worker's
descriptors beside the hosts that it was connected to. They rose and fell together: 38 with 4 hosts, 46 with 7, 57 with 10, 59 with 12. So the check took
three more peers for a leak. In the runs with relays it now takes three off for each host that a worker is connected to beyond its early peak. The limit is still 8, and the other runs are judged as before.

Checked, by reading, by someone who wrote neither ece1b7b nor c05851a:

| change | was the old form wrong? | as strict? |
|---|---|---|
| The storm allows for further peers (ece1b7b) | Yes. `Mail` holds three descriptors for a peer, so three more peers break the limit with no leak. That this is what failed seed 1000 is inferred: the two workers that were counted did not grow by the old measure (-3 and -2). One's last sample, 70 with 9 hosts and 29 connections, is not explained. | As committed it did nothing: the count was overwritten. As meant, it was laxer even with no further peers (-9 for that -3). **Mended by the checker:** only hosts beyond the early peak are allowed for. **One gap is left:** it cannot tell a needed peer from an idle one that is never hung up on. That leak is bounded by the hosts, and the runs without relays still count it. |
| The simulated coordinator stays while etcd is away (c05851a) | It followed the shell, which changed. | Yes. Both drop only an unfit `Resign`, by the real `Tenure.replaceable`, and go on with the other effects. The store's next failure asks again. No check changed. The real flag can lag by etcd's timeout, while the simulated etcd fails at once. No test pins seed 78661, or the real shell's new branch. |

The checker's change to that replacement (bbf2ec3) was read by someone else: it only takes credit away.

## Three easings are undone

Each followed a failure, and its checker had found it less strict than before. The storms at 8cc9969 and 024e0e2 had the second, and the latter had the first too.
The system has since been changed for all three.

| undone | mended in the system | without the easing |
|---|---|---|
| The storm's credit of three descriptors for each further peer | A peer costs two, not three (d32ef49). A large enough change of peers [would still fail](chaos.md#still-open). | [The storm passes](chaos.md#the-storm-passes), seed 1000 too. |
| The storm's watching a host anew once it relays | A relay is a process, which ends once it is replaced (935c6fb). | The same, with each host judged over its whole life. |
| The simulation's excuse for "silent when the run ended" | The end waits out a quiet worker's deadline (1a9775c). | Seed 6000002501 passes, and is in the suite. |

## All changes from 405bf8c to e2b9664

Checked by reading, by someone who wrote none of them. No limit, time, workload or seed of an older test was eased, but see the row on `strikes.py`. What is not listed only adds, or renames.

| change | was the old form wrong? | as strict? |
|---|---|---|
| The storm watches `ub-relayer` by itself | A relay would have gone unwatched. | Yes, and the mend is real: a host used to keep what it took for relaying, and now gives all of it back. It needs no less meanwhile. Few relays live the 30 s to be judged, so **added:** one relay outlives 300 hosts and 15 coordinators, and must keep nothing. |
| The audit's 45 s to come back stand still while a later fault holds that host down (2763a60, 4651a62) | Yes. It charged the system with the script's own seconds. | Yes. They still count from the first fault. |
| Its full store warns from when the filling begins (3b859ff) | Yes. The warning came before the note of the fault. | Stricter: the warning must be about saves. |
| Its resume may restore (f604839) | Yes. A long stop outlasted the excuse. | Yes. Only once, before any step, and after all hosts have started. |
| Its pool of two may lose both to a flipped bit (3a71cb1) | Yes. Two have no majority. | Nearly. From outside it cannot tell a flip within the update from one just after it, before the step is reported. |
| Its updates may equal the reference's trial (2e44df3) | Yes. The trial grew from 3 updates to 106. | In effect. A real update with the trial's checksum would pass here, and fail on its step's hash. |
| "A save that is given up leaves no shards" calls `tidy` by hand (6ce90f8) | It tested an effect that is gone. | **No.** Nothing asked that a late shard goes without a further cause. **Restored,** as a transcript. |
| A warning's new words (75a3f5e) | | **No.** They counted towards the simulation's share of runs in which a writer is spared. **Restored.** |
| The simulation's clerk and writer follow the permits | They followed the code. | Stricter: `room`, three planted bugs and a held seal are new. Its clerk does not look for lost shards, so **added:** `test_room.py` races that with a rival. |
| It runs the real `Attempt`, and its host ends a lesser twin | The first was a copy. The second follows the real host. | Yes. No check changed. |
| Its relay stands for `RelayProcess` too | | Yes, but it never dies alone or retires. Only `test_relays.py` tries those. |
| `test_store_cuts.py` allows `killed` evictions | | Yes. That is 0 for the older tests. |
| `test_group.py` calls `mind_the_time` | So does the real caller now. | Yes, with the new test in `test_exchange.py` that it does. |
| Three tests' stand-in peers are DEALER sockets, and `test_memory.py` grants permits | The old ones could not talk to the new code. | Yes. No assertion changed. |
| `test_trace.py` allows for errands (ab5719e) | Yes. An errand repeats a forward pass on purpose. | Yes. Every backward pass must still run once. |
| `benchmarks/strikes.py` leaves 4 s more between faults with `--cold` (c324267) | It measures what one fault costs, and left no time for a host's imports. | Milder with that flag, and the same without. Such runs say nothing of a fault that meets a starting host. |
| The audit lets one side of a split load the other's newer save (35ba7a5) | Yes. That side was at step 223, and 224 had been reported as saved, so the first promise asks for it. | Nearly. Of the 29 restores in the two records, it excuses only that one. In a split it would also excuse any restore by hosts that had printed no step, or none beyond the save until 0.25 s before. `recovery_is_never_older` still judges those. |
| The first checker's order of `_WARNINGS` (86cc43e) | Yes. The first match counts, so "lack a writer" passed for a spared writer. | Stricter. The share of 0.2 is the same, and only the warning of a spared writer counts towards it. |
| Its tests of a long-lived relay and of late shards (059655c) | They only add. | Yes. The second drives `Saving` alone, so it shows that a tidying is asked for. `test_room.py` shows that one removes the shard. |
| Its race of a seal with a rival's tidying (76429a4) | It only adds. | Yes. It has no `assert`, but fails with either guard of `check_arrival` taken out. |
| `test_trace.py` again, and a new assertion in `test_surroundings.py` (ab5719e) | Yes, as above. | Nearly. Only a pass that is marked as an errand is excused, and only once. But a forward pass with that mark needs no backward pass with it. |
| The tests of a successor that evicts a quiet worker (e2b9664) | They only add. | Yes. But the returning worker reports first. If it reports last, it is [evicted](failover.md#a-quiet-worker-and-a-new-coordinator). |

What is in bold is the checker's own, and only adds checks. The last six rows are by a second checker, who wrote none of this.

## The wider checks are narrowed

By someone who wrote none of the old forms. Each new one has a test with doctored evidence. They were [checked later](#all-changes-after-d335429).

| was | excuses now | what is left |
|---|---|---|
| A pool of two (3a71cb1) | Both evictions and one restore, if the run never reported the step in which the bit flipped. A wrong update must be of that copy, and at that moment (3988cd4). | Updates are dated to 0.1 s, so a flip that long before one counts as within it. |
| The optimizer's trial (2e44df3) | Nothing. The job knows the trial by its miniature tensors, and the check has its first form again (52d8064). | The first three steps are left out, as ever. |
| A split (35ba7a5) | A side that trained before it, and loads a save that the other side reported, beyond every step of its own (df61c11). | |
| `test_trace.py` (ab5719e) | The giver's forward pass, if another worker ran both passes for it (2c50d21). | |

An older excuse is still wide: `only_a_lost_layer_restores` counts all hosts struck within 45 s as lost together. In three of the four runs of rounds 3 and 4, that alone excused the restore of the pool of two.

**`strikes.py` has its old spacing again.** We found no sign that it ever failed. The one log from before c324267 passed, but three of its four returns overlapped the next
fault, so it could not price a join. A cold host took about 5 to 7 s to return, the next fault came after 6.9 s, and a cost needs three more steps. The spacing was also set for steps of 0.85 s, where they took 1.1 to 1.5 s.
On four workers with steps of 1 s, the old form passed twice: with no overlap at `--step 1.47`, and two at `--step 0.85`. It reports overlaps as such, so it was not wrong.

## The tests of e2b9664 to d335429, and 75a3f5e

Each was run with its mend taken out.

| test | fails then? | verdict |
|---|---|---|
| The leaving coordinator, in `test_store_cuts.py` | Yes: 4.7 s, against 1.0 s. | Its measure began at the first event after the signal. **It now begins at the signal.** |
| The frozen worker, in `test_stalls.py` | Yes. | It guards the event. It passes without 713f1a9, and counts the deadline from the coordinator's death. |
| The successor's transcript | Without 713f1a9 or either half of d335429, yes. **Without e2b9664's `gone_round`, no.** | Its rewriting lost that, and the worker that is back first. No transcript asked that `Work` names the quiet. **All three are added,** and each fails without its mend. |
| A call that crashes all for good | Yes. | Right. |
| `--from-save` empties claims (e2b9664) | It had no test. | **Added** to `test_room.py`. |
| A warning's new words (75a3f5e) | Yes, one of the two cases in `test_saves.py`. | The test is unchanged, and the words are its promise: the other hosts must be told of the store. |

## All changes after d335429

Checked by someone who wrote none of them. What is not listed only adds checks, or renames.

| change | was the old form wrong? | as strict? |
|---|---|---|
| The audit's trial (52d8064) | Yes, too wide. | Stricter. On five steps, the old job and the new note the same 18 real updates, and only the trial's 1,560 are left out. |
| Its pool of two (3988cd4) | Yes, too wide. | Stricter, but the restore could come 5 s after the evictions, where it had 3 s. **Restored,** with a doctored record. |
| Its split (df61c11) | Yes, too wide. | Stricter, but it excused loading the other side's save a second time. **Restored:** the old condition holds beside the new. |
| `test_trace.py` (2c50d21) | Yes. An errand could lack a pass. | Stricter. It also asks who ran each. |
| The leaving coordinator (5895ad3) | Yes. It missed a stall that began at the signal. | Stricter, with the same limit. |
| The successor's transcripts, and `--from-save` (c8bc417) | Yes. They passed without a mend. | Stricter. Every old case is kept. They fail if `Work` names no suspects, if a successor forgets them, if it evicts one that is back first, or if claims are deleted and not emptied. |
| "Keepers of two generations mixed" is planted with a second bug (9f9b454) | It could no longer show. | Yes, together with the transcript, which fails with only that guard taken out. Seeds 158, 179 and 424 catch the pair, and pass with the second bug alone. |
| `test_outbox.py` shares its frozen peer (f228940) | No, only long. | Yes. Without the linger, the first test still aborted in 3 of 3 runs. The second was only read. |
| `test_split.py` expects no split of a weight with a hook (adab356) | It followed the code. | Yes. The bits must still be equal. |
| The test of new weights draws wider matrices (cbd48c0) | Yes. It was unseeded, and could fail by chance. | Yes, by reading. The tolerance and the expected spreads are the same. |

What is in bold is the checker's own, and only takes excuses away.

## The last three changes

Checked by someone who wrote none of them. What is in bold is the checker's own.

| change | was the old form wrong? | as strict? |
|---|---|---|
| Stamps without relays (d461590) | Yes. The real coordinator has them. | Yes. No check changed. |
| Freshness in `healthy` (8971ddc) | Yes. With it, seeds 19, 2693 and 3724 fail for workers whose newest message was 0.97 deadlines old, or more. | No. It also counted the usual gap between two messages. With `_STALE = 0.4`, the old form failed 23 of 201 seeds and the new one none. **Restored:** 19 fail, and a test plants that bug. |
| `restores` (6ab6db0) | Yes. A holder need not be listed. | No. Just after a save, a silent restore computes nothing again either, and a record so doctored passed. **It now fails.** |
| Two excuses out of the second audit (472aa37) | Yes, too wide. | Stricter. Its three doctored cases fail with the old checker. On both records of round 5, every verdict is the same before and after. |

**The model's stamps.** It stamps every order, and the real coordinator only its pings. Either way a stamp is older than the freeze, so no late eviction is hidden.
With the rule of `reception.py` put into the model, 1,191 seeds passed too. Neither form of `healthy` notices `_STALE = 0.6`. `test_crowds.py` holds it between 0.9 and 0.98.

**The stage that needed no restore.** We found no path on which a run goes on without a holder. In the simulation, we killed a stage's listed holders just as a moved worker had its copy.
All 155 such runs went on from the same step, with the right bits and no restore. In 153 the next layout was two generations on, as in the audit. `test_unlisted.py` keeps that, and shows a restore if the kill comes before the copy.
The job's own notes agree: nobody began step 398 in the old layout, so a halt followed step 397. They cannot show who had the copy.
With their `restored` erased, the record's other three lost stages fail the check.

**Round 5's raw records** are from before 52d8064, and note 412 updates of the optimizer's trial in each run. Today's checker fails those. Each equals the reference's trial.
Without them, only [findings 5 and 7](second-audit.md#round-5) fail.

## Two checks of the simulation (098c823), and the last fix

Checked by someone who wrote none of them.

| change | was the old form wrong? | as strict? |
|---|---|---|
| `unreported`: the dead stay reported | Yes. In seed 10000015776 the worker was evicted at 3.7 s, and a waking rival listed it at 4.4 s. | Not quite. A worker that was evicted, came back, and died just before its next layout needed no second report. A made-up series of events showed it. **Restored:** only a death that another coordinator has reported is excused. |
| `deadline`: only a member's or a pupil's complaint counts | Yes. In seed 173836 the worker had left the layout at 15 s, before the cut. | It trusted the coordinator's own list of members. **Restored:** a place in the layout counts too. |

Before and after 098c823, the same seeds catch "cuts between workers ignored" (18 of 1,485) and "a successor forgets the suspects" (42 of 990).
The restored forms lie between those two. They pass both seeds above, and 2,847 others.

**The coordinator that cannot seal (6b5f3e1).** In 848 runs with general outages, some with a slow or flaky store, the new rule never applied. Transcripts showed two limits:

- If all writers are on the coordinator's host and another host has a spare, a general outage costs one needless change of coordinator. The successor sees the writers' trouble, and stays.
- **Not mended:** one troubled worker on any other host keeps it from stepping down. So if two hosts lose the store, the second while it seals a save that it wrote alone,
  saves stop although a third host that joins could write. It had not resigned after 20 deadlines. Without the troubled host it did after one.

## Tests that depended on a race

The verdicts of an independent reader are at the end of this file.

| test | the race | now |
|---|---|---|
| `test_saves.py`: a run killed during a save | It stopped the run after each step and looked for shards without a manifest. On a fast machine it found none in 120 s. | A writer is held between its upload and its report, and the run is killed then. The same state is asserted, and all later assertions are unchanged. |
| `test_saves.py`: `outlasts` (S3 frozen or away, directory away, disk full) | It took 20 steps as enough time for an earlier save to be reported. | No save may be of a step that ended after the trouble began, which also covers those 20 steps. The full disk keeps its 20 steps, in which the logs take the last room. |
| `test_replay.py`: the saves that were kept | Five saves had to finish within 120 steps. | The run is stopped after six saves. |
| `test_memory.py`: two tests | They read live processes of a run of 1,000 steps. | The run has 1,000,000 steps. |
| `test_final_audit.py` | None. The record is of 098c823, so its late warning is still expected. | e4e82fb had dropped the tampering that erases warnings. It is back, on a copy in which that warning is 1 s earlier. |

Read and left alone: `test_room.py` polls for a half-written save, but behind a link that makes each save last over a second on any machine.
The first test of `test_memory.py` reads its workers' limits while they train two steps and write 1.4 GB, which is a race, though a one-sided one.
The tests that use `Trial`, and those of `chaos`, slow their steps with sleeps until the test lets go, so faster steps do not end them early.

## With the preflight's comparison

The verdicts of an independent reader follow.

| change | why | as strict? |
|---|---|---|
| `test_spot_checks.py`, the trap "data set": its cache acts only on an example that is read straight after its neighbour | The preflight now refuses the old data set before step 1, so no run was left to stop. | The same micro-batches are wrong, in all but their first example. The limits are unchanged. |
| `test_memory.py` and `test_starting.py`: which preflight processes build which layers | They allowed only the probes' processes, and the comparison adds its own. | The probes are held to the same rule. The new processes may hold a third of the memory limit. |

## An independent reader's verdicts on the changes since 31758e7

| test | verdict |
|---|---|
| `test_saves.py`: killed during a save | As strict. It asserts the state that the old one polled for. |
| `test_saves.py`: `outlasts` | **Looser, and tightened.** The save that is in flight when the trouble begins is of an earlier step, so it could be reported falsely at any time. Now no save may follow the warning either. |
| `test_replay.py` | As strict, but **a new race**: with slow saves, the first is kept as the one that is 100 steps old. The test now waits until that save has gone. |
| `test_spot_checks.py`: "data set" | **Looser, and tightened.** "or the data set" accepted a message with no layer's name. It must now name one of the two layers that load examples. The narrower trap leaves the same micro-batches wrong, and the limits are unchanged. |
| `test_security.py`: `lasting` | As strict for every process that existed before: one that dies or is replaced still changes the list. Checkers are exempt, but their ports would still be found and attacked. |
| `test_memory.py`: who builds which layers | Looser by design, since the comparison and the checker must hold several layers. The probes keep their rule, the others have a bound, and the system's limit applies to all. |
| `test_memory.py`: 1,000,000 steps | As strict. |
| `test_starting.py` | As strict. It lists exactly what each of four processes builds. |
| `test_final_audit.py` | Stricter. |
| `plain.py`, `trial.py`, `jobs/`, `simulation/`, `test_store.py` | Additions only. The simulation excuses a failure only at the step of a bug that it planted, and an eviction for errors only on the bad host. |

The reader also replaced the two remaining races. These two changes, and the three above, have yet to be checked by someone else.

| test | now |
|---|---|
| `test_room.py`: a slow store whose writers and coordinators die | A writer is held between its upload and its report until the victim is dead, and the missing manifest is asserted. The link, the victims and the limit on folders are unchanged. The victim's whole shard is now always left behind. |
| `test_memory.py`: a model twice the limit | The loss waits at a gate until the test has read the workers' limits. |

## A second reader: those replacements, and the work on speed

Checked by someone who wrote none of them. With the table above, this covers every test file that was modified between 31758e7 and d78275b.

| test | verdict |
|---|---|
| The first reader's five changes | As strict or stricter. `outlasts` and the "data set" trap only gained conditions. `test_replay.py` keeps every assertion. `test_room.py` asserts the state that it used to poll for, and `test_memory.py` only holds the run. |
| `test_butterfly.py`, `test_frames.py`, `test_fused.py`, `loopback.py` | Additions only. Every old case is still run. |
| `test_exchange.py`: slices by quota | As strict. The same sums and peaks are asserted, and `test_butterfly.py` still covers equal slices. |
| `test_split.py` (7ea8840) | **Looser, and tightened.** A pass with a hook is no longer split, but the test's own helper made that decision, so six cases compared a whole pass with itself. A new test goes through `Step`. With its check for hooks taken out, three cases fail. The fallback for other versions of PyTorch no longer splits, and must still give the same bits. |
| `test_plans.py`: `layout.stages` in place of the number of pools (6cf108b) | **Looser, and only partly restored.** It trusted the planner's own count. The test now counts the workers on each micro-batch's route. That fails for a two-way pipeline in which one worker has over half of the micro-batches, which is excused. A two-way pipeline also meets `--stages S` with fewer than S different sets of layers, and `auto` may choose one between machines. |
| `simulation/mail.py`, `seat.py`, `trainer.py` (0389617) | As strict. They follow the real worker: peers are heard less often, and the state is checked at the earliest moment that it can be. No check or limit changed. |
| `simulation/scenario.py`: `_FIRST_SCHEDULES` | As strict for the old seeds, but no test ran the two-way seeds. 100 of them run now. |

Three tests of the simulation had been failing since 6cf108b.

| test | cause | now |
|---|---|---|
| The restless sample | It asked for two-way errands, which its seeds cannot draw. It also found a real loss: under GPipe, errands in the last chunk fell from 99 of 900 runs to 1, since a worker asked for help only after its forward passes. | The two-way sample must reach those paths. The worker asks sooner under GPipe, and the restless sample's seeds and other paths are unchanged. |
| The planted "a skipped micro-batch" | The planted function lacked the new parameter of `deal`. | It has it. |
| A report that comes late | With other layouts, seed 78035 no longer needs the stamps, so ignoring them went unnoticed. | **Replaced.** The test searches an aimed series for a run that fails without the stamps and passes with them. 4 of the first 2,500 seeds fail so, and none with the stamps. |

`test_room.py`'s test of a successor after `--from-save` was **replaced** too, since the shards of a checkpoint that is set aside now stay. It asserts that
no checkpoint counts, and that the shards go once the run has saved that step again. A third reader's verdicts follow.

## A third reader: those two replacements, and the fuzzer's generator

Checked by someone who wrote none of them.

| change | was the old form wrong? | as strict? |
|---|---|---|
| A report that comes late (ff1cd2b) | Yes. Seed 78035 now passes with the stamps ignored. | Yes. Both halves remain: one run must fail `unreported` without the stamps and pass with them. That is now seed 41 of the series. If no seed fails, the test fails, and a coordinator that ignores stamps fails its last line. Seed 78035 must still pass. |
| `test_room.py`: a successor after `--from-save` (4bbff3f) | Yes. It asked that shards go at once, which are now kept on purpose. | Yes. It fails if `go_back` leaves the claims, which is what it guards. The old shards must still go, one save later: their paths have the old turn, and the last line allows only the new. |
| The fuzzer's `OwnInputGradient` (90920e0) | Yes. Under `no_grad` it raises in plain PyTorch too. | Yes. In training its output has the same bits, and its jobs must still train. |
| The fuzzer's `_differentiates_through_hook` (90920e0) | Yes. In plain PyTorch, a copy between the two layers changes the output by 12%. | Yes. It relabels only seed 1014 of 2,200, and that job must be refused, not merely may be. A pair that it overlooks fails as a false alarm. |
| `test_survey.py`: a layer is not split because its like can be | Yes. A layer with hooks is no longer split, so its noisy layer never differed. | Yes. The new layer differs through a hook on saved tensors, and the assertion is unchanged. It fails whenever no layer's split differs, as the old form did. |

## Shared memory

The fourth reader's verdict follows.

| test | why | now |
|---|---|---|
| `test_repair.py`: many deaths leave other connections alone | It allowed two closed sockets for each dead worker. Workers of one host now have a second pair, for shared memory. | The two kinds are counted apart, each with the old limit. |

## A fourth reader: every test that was modified after d78275b

Checked by someone who wrote none of them.

| test | verdict |
|---|---|
| `test_repair.py`: many deaths leave other connections alone | As strict. Each kind of socket has the old limit, so closing a survivor's connection of either kind still fails. A socket of unknown kind counts against ZeroMQ's limit. |
| `test_exchange.py`: two Gloo threads | As strict. It is still an equality, so a group for the tied weight would make three. `test_p2p.py` shows that the second thread is the endpoint's. |
| `test_p2p.py`: the second kill takes the replacement | The old form was wrong, since it forbade a restore after killing a stage's last copy. **Narrower, and restored:** no test killed a survivor as it formed a link. A new one does, and allows a restore. |
| `test_p2p.py`: threads after each test | Stricter. The check is new, and exempts one thread, which pyzmq starts once for the process. |
| `test_p2p.py`: the firewall's filter is lifted after closing | As strict. The failure is asserted before, and lifting the filter only lets the new check of threads pass. A firewall that also blocks a host's connections to itself would leave a thread waiting, and that is untested. |
| `test_survey.py`: a layer is not split because its like can be | As strict. With the odd layer made like the others, it fails. |
| `test_plans.py`: the two-way exemption | Stricter. A two-way layout that `auto` chose is no longer excused. |
| `simulation/mail.py`, `seat.py`, `trainer.py` | As strict. They are back to their form before 0389617, as is the real worker, whose longest gap between messages is 0.11 deadlines. The model hears a peer at every tick, so it cannot show a gap that is too long. `test_shared_buffers.py` pins that. |
| `test_shared_buffers.py`: the times of pings | As strict. It is still an exact list, with shorter gaps. |
| `test_split.py`, `test_group.py`, `clusters.py`, `jobs/late.py` | They follow new signatures, and keep every assertion. |
| `test_edited_resume.py`, `test_evaluation.py`, `test_layouts.py`, `test_preflight.py`, `test_spot_checks.py`, the other jobs, the fuzzer's second series | Additions only. |

The same reader then ran the whole suite, in which four tests failed. One found a bug: the preflight's wait overflowed with a long `--deadline`.
A fifth reader checked these three changes, below.

| test | why it was wrong | now |
|---|---|---|
| `test_planted.py`: a float sum | The bug was planted in `Slot.add`, which a step no longer calls, so the run was right. | It is planted in `add_gradients`. The assertion is unchanged. |
| `test_fuzz.py`: mail after any nonsense | It polled the socket, which resets the descriptor that the mail waits on, so it spun for ever. No worker polls that socket. | It waits on the mail's own descriptors, with the same limit, inputs and assertions. |
| `test_p2p.py`: offloading under 1F1B | It waited for the first stage to hand work over, which needs a gradient to return within one pass. That took 1, 16 and over 39 steps in three runs. | One worker's backward passes are slowed until it has happened. Every assertion is unchanged. |

## A fifth reader

Checked by someone who wrote none of the three. All pass.

| test | verdict |
|---|---|
| `test_planted.py`: a float sum | As strict. `add_gradients` is a step's only way into a slot, each slot is still rounded to float32 after each addition, and the reference gets the bug too. If the bug stops taking effect, the test fails, as it did. |
| `test_fuzz.py`: mail after any nonsense | As strict, and it now covers the wake-up that `Mail.wait` relies on. With a `begin` that does not clear `lost_from`, it fails at the changed line. |
| `test_p2p.py`: offloading under 1F1B | As strict. The old wait and every assertion remain, and a new wait requires a handover in stage 0. It no longer needs that to happen by chance, which was a race and not a promise. The two-way case is unchanged. |

## The job fuzzer's norms

The verdict of a reader who did not write this change follows the table.

| test | why it was wrong | now |
|---|---|---|
| `job_fuzzer/oracle.py`: the gradient norm of a step | It assumed that a gradient is continuous in the weights. In seed 2182, one rounding error moves a ReLU's input across zero. | A norm that differs is [compared again from equal weights](job-fuzzer.md#seed-2182-a-relu-input-at-zero), with tighter limits. No tolerance grew. |

**As strict for a wrong norm, and looser only as intended** (1bd449b; read, not run). The plain loop computes the step again from our weights, so a wrong gradient or norm
still differs, now with no allowance for earlier steps. Step 1, a NaN, a loss, a count and the final weights get no second comparison, a second run that fails is a failure,
and the early return comes only after a failure. What newly passes is a norm that is right for weights within the rounding bound of the plain loop's.
For bfloat16 parameters that bound is wide, 8% of a parameter's norm after 100 steps, so a small drift that only a norm would have shown can now pass there.
The commit adds no test that plants a wrong norm to show that the second comparison rejects it.
