# The first independent audit, and its three repeats

Our own tests share our blind spots. So someone who had read only the README, `docs/`, SECURITY.md and `--help` listed Unbroken's promises, recorded what a user sees while 16 machines fail under load,
and checked the record against each promise. The audit was made four times as the code changed. No audit found a wrong bit or a lost checkpoint. The first three had 10 findings in all, about late evictions,
a slow failover, stalled checkpoints and misleading status, and [the fourth](#the-fourth-audit) passed all 32 checks.

Promise numbers refer to this audit's list, `tests/audit/PROMISES.md` at commit fae5830. That commit also has its recorder, its checker, `one_machine.py` and the record of the fourth audit.
[One harness](one-audit-harness.md) has since replaced them. [second-audit.md](second-audit.md) and [final-audit.md](final-audit.md) describe separate, later audits.

## The first audit

**Commit a21d29a. No bit was wrong and no checkpoint was lost.** One eviction promise was broken, and `status` was misleading.

### What was run

There were 16 one-core virtual machines (AMD EPYC) with one worker each, three more for etcd, and one for SeaweedFS (the S3 store) and the
observer. The flags were `--stages 4 --max-stages 4 --deadline 5 --save-every 10 --arithmetic portable`. The job is a small denoiser
with convolutions, a GRU, dropout, a tied weight and RAdam, on 1,009 examples in batches of 94. Its layers burn processor
time, so that a step took 0.42 s (0.76 s after step 1125) and the hosts were about 60% busy. Its state is only 1.1 MB.
The run finished at step 900, and was then extended to 1,400 steps. The reference was made on an Intel Xeon.

| fault | evicted after | longest time without a step |
|---|---|---|
| split in two halves for 28 s, with etcd's members split 1 : 2; both halves trained, and the run continued from the one that was ahead | 3.9 s | 4.5 s and 6.8 s |
| a host killed | 0.06 s | 0.8 s |
| a whole host frozen for 12 s | 4.0 s | 4.0 s |
| the coordinator's host killed | | 0.9 s |
| a host cannot send | 3.9 s | 4.4 s |
| the coordinator's host cannot receive | | 5.6 s |
| SIGTERM to one host (exit 143) | | 0.5 s |
| the coordinator's host frozen for 14 s | | 4.3 s |
| clocks moved an hour forward on six hosts and back on five | nobody | 0.7 s |
| 3% loss, with delay, reordering and duplicates, for 25 s | nobody | 1.8 s |
| a host cut off from six workers only | 4.0 s, it alone | 4.5 s |
| all hosts killed at step 928 | | resumed from 920, the last checkpoint |
| the store cut off for 20 s | nobody | 0.5 s |
| etcd cut off for 20 s, and a host killed meanwhile | 0.1 s | 0.9 s |
| 13 hosts killed, the coordinator's among them | **20.7 s** | 21.2 s, paused |
| SIGTERM to every host | | saved step 1125, and resumed from it |
| the coordinator's machine destroyed, and replaced by an empty one that joined | | 4.9 s |

All 22,719 `step` events that the hosts printed equal the reference's. So do the workers' hashes for all 1,400 steps,
the export, and the last checkpoint with its optimizer state. All 136 checkpoints were complete when an observer first saw their
manifests. No surviving worker was restarted. A 950-step reference made on AMD equals one made on Intel.

**Power loss.** `unbroken run --save-every 2` ran on two machines, with 8 losses of power each that dropped unsynced writes. One machine
had a slow disk for the last two. Two of the 16 losses came during start-up. Every resume began at exactly the last `saved` step,
and both runs ended equal to the reference. As a control we made `os.fsync` do nothing, and the test then failed twice in two attempts. Once
the directory was gone, and the run began at step 0 after step 22 had been saved. Once, with the file names flushed by hand, the files were empty, and
the run named the manifest and exited 1.

### Findings

Times are seconds after 1799062400 in `tests/audit/records/cluster.jsonl.xz`, as it was in commit 13fbb0b.

1. **Dead workers are not evicted while a new coordinator is paused** (promise 20). 13 hosts were killed at 578. Three
   `evicted` events came at once, and `paused` at 580.8. The events for the other ten came only with the next layout, at 598.6. That is four
   deadlines late, and they would never come if no host returned. Meanwhile `status` listed 2 workers as missing. One worker was reported twice.
2. **That pause ended late.** The fourth host said `started` at 590.8, the sixteenth at 595.8, and training continued at
   598.6. In three cold starts the first layout came within 3.5 s of the first `started`, before the last. It may be that
   each arrival restarts the wait for old workers.
3. **`status` says `starting` at step 0 while a coordinator is being replaced**: at 265, 306 and 656, with steps 640, 720
   and 1150 saved. At 132 and 580 it gave the step of the last checkpoint.
4. **`status` is wrong about who is missing.** A host that was killed at 174 and was working again at 194 stayed missing,
   under its old worker's id, until the coordinator changed at 212. A dead or frozen coordinator's worker was never
   listed (218 to 231, and 313).
5. **A wrong clock stops all checkpoints to S3.** One host an hour off is enough: `RequestTimeTooSkewed`, for as long as the error
   lasts (14 s here), though replicas with good clocks hold the same state. The warning says to check the server, the
   bucket and the `AWS_*` variables, but not the clock. The docs do not ask for good clocks.
6. `status --json` says `dead` of a run that trains while its store is unreachable. The docs and its `detail` allow for that.

### Where the checker was wrong

The checker took the last checkpoint in a directory's listing for the newest. It also counted finding 6 as a violation, although
the documentation of checkpoints allows it. Both mistakes were corrected after the run, and no limit was changed.

### What was not checked

We did not check promises 11, 19, 30 and 37 of the list, other schedules, `--exchange torch`, large models, a slow or full store, or etcd
coming back empty. Each fault was injected once. Replicas were compared by the hashes that workers wrote, not by their memory.
The destroyed machine's last 15 s of output were lost with it. The simulated loss of power never tears a 4 KiB block, and any fsync
there makes all earlier creates and renames durable, so a missing fsync of a folder may go unseen. Eviction of a coordinator's own worker is
held only to the limit of two deadlines without a step.

### What was fixed

| finding | fix |
|---|---|
| 1 | A new coordinator reports the missing workers as evicted as soon as it stops waiting for them, not with its first layout. |
| 2 | The guess was right. Now only the return of a worker that had been in the run prolongs the wait. |
| 3 | A successor writes no status until it has had time to hear the workers, and then says `recovering`. |
| 4 | `missing` follows the `evicted` events, and drops a worker once a new one on its host is in a layout. |
| 5 | The warning and docs/cluster.md name the clock. One host that cannot write still holds up every checkpoint. |

## The second audit

**Commit 59f556c. No bit was wrong and no checkpoint was lost.** Two checks fail, both during the network split: findings 7 and 8.

The machines and flags were as before, with a new seed, a new order of faults, 1,000 steps and `AUDIT_BURN=0.03`, so that
a step took about 0.57 s. Promises 38 to 43 and their limits were added before the run, which was made once. The schedule was
`auto` (which chose `interleaved` and `1f1b`), then `zb-v` from step 410, then `interleaved` with a lighter load from 541.

| fault | routed around after | evicted after | longest time without a step |
|---|---|---|---|
| a host frozen for 2 s, and one for 3 s | 0.5 s, 0.4 s | nobody | 1.0 s |
| hosts killed: one, one, two at once; later two, and one. Four of the five were `repaired`. | | 0.07 s at most | 0.8 s |
| the coordinator's host frozen for 1 s | | nobody | 1.0 s |
| 3% loss, with delay, reordering and duplicates, for 18 s | two healthy workers, for up to 6.2 s | nobody | 3.3 s |
| a host cut off both ways | 0.4 s | 3.9 s | 0.7 s |
| the coordinator's host killed | | 1.0 s | 1.0 s |
| a host slowed by three busy loops for 20 s; `status` named it | | nobody | 0.6 s |
| a host cannot receive | 0.9 s | 4.4 s | 1.1 s |
| a whole host frozen for 10 s | 0.4 s | 3.9 s | 0.7 s |
| SIGTERM to one host | | | 0.8 s |
| 13 hosts killed, the coordinator's among them | | 2.9 s at most | paused; restored 0.2 s after the fourth host said `started` |
| a host cannot send | 0.4 s | 3.9 s | 0.7 s |
| the coordinator's host frozen for 11 s | | 4.0 s | 4.0 s |
| all hosts killed at step 413 | | | resumed from 410, the last checkpoint |
| split in two halves for 24 s, with etcd's members split 1 : 2; both halves trained, and the run continued from the one that was ahead | 0.5 s | 4.0 s | 0.9 s and **9.2 s** |
| SIGTERM to every host | | | saved step 541, and resumed from it |
| 21 hosts joined a run that was training | | | 0.8 s |

All 15,840 `step` events equal the reference's, as do the workers' hashes for all 1,000 steps, the export and the last
checkpoint. All 101 checkpoints were complete. Findings 1 to 4 did not recur. No clock was moved, so finding 5 was not tested. Five losses of
power on one machine each resumed from exactly the last `saved`, and that run ended equal to the reference. The control
without fsync was not repeated.

Times are seconds after 1799066000 in `tests/audit/records/cluster.jsonl.xz`, as it was in commit f21ca8c.

7. **In the split, the side without the coordinator took 9.2 s to elect one** (promise 43), from 605.6 to 614.8. The
   documents say about 0.7 deadlines. etcd's leader was on the other side too, but its logs show a new leader after 1.3 s. The
   first audit's record has 6.8 s for the same fault, which was then held only to two deadlines.
8. **After the split, hosts print a `restored` that is older than a `saved` they printed** (promise 4, as a client sees it).
   Hosts 0 to 7 printed `saved` 470 at 627.2. At 630.5 they printed the other side's old events: the eviction of their own
   workers, `restored` 450, steps 442 and 451 to 469, and `saved` 460. `history` has `saved` 470 before `restored` 450 too.
   Nothing was lost: that restore was made at 614.9, as its `time` says, when 450 was the newest checkpoint, and the run continued
   from step 474. But a script that reads the events in order sees the README's first promise broken, and the documents do not warn of it.

### On one machine

`one_machine.py` runs three replicas of one stage, at 0.10 s a step. Its 900 steps equal the reference's.

| fault | what happened |
|---|---|
| a worker frozen for 0.2 s | Nothing but one step of 0.3 s. |
| frozen for 1 s, and for 3 s | A repaired layout without it after 0.4 s. Not evicted, and back 0.3 s after it woke. |
| frozen nine tenths of the time, for 13 s | Left out after 2.4 s. Back in the layout 50 s after it recovered; the documents give no figure. |
| a layer hangs on one worker | Evicted after 4.96 s with the call's name. Its replacement was in a layout after 10.3 s. |
| a layer hangs on all | Exit 1 after 20 s, with the call's name. |
| steps of 8 s, in calls of 2 s | Nobody was evicted. |

Nine jobs were refused before step 1, with exit 2: BatchNorm, spectral norm, an existing module in place of a builder, a lazy module, a call
counter, a random generator of its own, a streamed data set, L-BFGS, and too little `--memory`. So were resumes with another width, learning
rate, data set, arithmetic or `--threads`. One flipped bit in a shard made `verify` and `run` name it and exit 1, and
`--from-save` then gave the reference's bits.

Still not checked: promises 11 and 37, the plain loop of 19, `gpipe`, `zb-h1`, `--exchange torch`, large models, a slow or
full store, and etcd coming back empty.

## After the second audit

For finding 8, a host no longer prints a rival coordinator's earlier `saved` or `restored` after a later checkpoint. At this point that had a unit test, and had not been
audited. `history` still lists events coordinator by coordinator, so there only their times give the order.

**The slow failover of finding 7 was not fixed at first, and it broke the promise that nobody waits for the dead (the README's promise 4).** The code showed three waits that add up. Each new etcd
client tried the cut-off member first. etcd renews every lease when its leader changes. And a new coordinator waited half
a deadline for missing workers that held state, before it announced any loss. We had not measured how much each wait contributed.

Both findings have been fixed since. [failover.md](failover.md) has the length of each wait.

## The third audit

**Commit 2ef13fc. No bit was wrong and no checkpoint was lost.** Findings 7 and 8 are gone. Three of 32 checks fail: findings 9 and 10.

The machines and flags were as before, with a new seed and order of faults, 1,100 steps and an evaluation every 7. A step took
about 0.57 s, and 0.26 s after step 552. Four hosts were slowed in bursts throughout, and in 286 steps the last stage's
shares of the micro-batches were not the usual ones of their layout. Promises 44 to 51 and their limits were added before the run, which was made once.

| fault | what happened | longest time without a step |
|---|---|---|
| split 8 : 8 for 24 s, the coordinator with etcd's leader and no quorum | the other side had a coordinator after 3.1 s | 1.1 s and 3.1 s |
| the same, 11 : 5; the five hosts lacked some layers, and restored twice | a coordinator after 4.0 s; `saved` and `restored` in order | 1.0 s and 4.0 s |
| a host frozen for 0.7 s, and one for 2.5 s | not evicted; back 0.4 s and 1.2 s after it woke | 0.7 s |
| hosts killed: one, and two while a third was slowed | evicted within 0.12 s, and repaired | 1.2 s |
| the coordinator's host and another cut from the store for 24 s | **no checkpoint for 26 s** | 0.9 s |
| the coordinator's host frozen; killed | replaced after 2.5 s; 1.1 s | 2.5 s |
| a host cannot send; cannot receive; is frozen for 9 s | routed around within 0.9 s, evicted within 4.5 s | 1.2 s |
| 3% loss, with delay, reordering and duplicates | nobody evicted | 2.5 s |
| a clock an hour ahead for 18 s | replicas wrote its shards 5 s after the first warning | 1.4 s |
| all hosts killed at step 429; SIGTERM to all | resumed from 420, the last checkpoint; saved 552, and resumed from it | |
| 13 hosts killed, the coordinator's among them | all evicted within 2.9 s; paused, and continued | 15.6 s |
| a machine destroyed, and replaced by an empty one | evicted after 4.0 s; in a layout 0.6 s after `started` | 1.3 s |

All 17,473 `step` and 2,504 `evaluated` events equal the reference's, as do the workers' hashes, the export and the last checkpoint.
All 107 checkpoints were complete, and `replay` agreed, live and at the end. Three losses of power on one more machine each resumed
from exactly the last `saved`, and that run ended equal to the reference.

Times are seconds after 1799073604.8 in the record as it was in commit ae78033.

9. **A coordinator that is cut from the store does not step down** (promise 47). Its packets were dropped from 74.5 to 98,
   while 14 hosts could write. It stayed coordinator, and nothing was saved from 73.2 to 99.5. The first warning came after 11 s, and
   replicas took over only as the cut healed. `status` said `dead` and the dashboard `stale`, while the run trained.
10. **`/metrics` gives the loss of a later step than its `unbroken_step`** (promise 51), in 54 of 206 scrapes: usually 1 to 4
    steps ahead, and up to 11 after a restore or a split. Each loss was a real one.

### What was done about them

**Finding 9.** A request that hung counted as a problem only when it timed out: after 10 s, or longer for a large shard. A shorter timeout
would fail large shards on a slow store, since a store says nothing until a write ends. So while a request to the store is taking long,
`checkpoint/store/timeouts.py` sends the store small reads, and a deadline with no answer counts as a failure. The coordinator steps
down if another host finished writing well within that silence, which could not happen in an outage that affects everybody.

`tests/checkpoint/test_store_partitions.py` drops a host's packets to a real S3 server. With a deadline of 4 s, the next checkpoint came after
11.0 s and 16.8 s in its two cases before the fix. The test allows 10 s.

We then repeated the audit's own case on one machine: two hosts of three were cut off from the store, the coordinator's among them, with about 4 s between
checkpoints. These are the seconds to the next checkpoint, in one run each:

| time from the last checkpoint to the cut | 0 s | 2 s | 3.5 s |
|---|---|---|---|
| with the small reads, and a successor that makes up a missed checkpoint at once | 11.1 | 8.6 | 9.1 |
| the same, and writers that have already waited for one deadline get no second | 9.3 | 7.5 | 6.8 |

Two limits remain. If the successor's host is cut off too, replacing it takes as long again. And an outage for everybody that begins
just as a checkpoint is being committed still makes the coordinator step down, once.

**Finding 10.** The step came from the status and the loss from the history, which is written first. The loss is now that of the
step shown. The status had the same bug after a restore, which `unbroken status` hid by reading the history.

The audit also found two sentences out of date, on the time of a failover and on a wrong clock. And `unbroken dashboard`
now waits for a run that has not begun.

## The fourth audit

**Commit 46eacbf. All 32 checks pass.** Findings 9 and 10 are gone, and there is no new one.

The job, seed, load, checker and limits were those of the third. So were the faults, in another order, with one more cut from
the store. The run was made once.

| fault | what happened |
|---|---|
| the coordinator's host and another cut from the store for 24 s | it stepped down after 6 s; 10.7 s between checkpoints |
| a worker's host cut from the store for 20 s | replicas wrote its shards; 11.2 s between checkpoints |
| splits 8 : 8 and 11 : 5, the coordinator with etcd's leader | a new coordinator after 3.2 s and 4.1 s; `saved` and `restored` in order |
| the coordinator's host frozen; killed | replaced after 2.1 s; 1.0 s |
| a host frozen for 0.7 s; the coordinator's for 2.5 s | not evicted; back 0.4 s and 0.2 s after it woke |
| kills, one-way cuts, a freeze, a machine destroyed and replaced by an empty one | evicted within 4.5 s; at most 1.5 s without a step |
| a lossy network; a clock an hour ahead | nobody evicted; at most 2.4 s without a step |
| all hosts killed; 13 killed; SIGTERM to all | resumed from the last checkpoint; paused and continued; wrote a checkpoint first |

All 18,215 `step` and 2,601 `evaluated` events equal the reference's, as do the workers' hashes, the export and the last checkpoint.
All 109 checkpoints were complete, all 169 scrapes of `/metrics` were correct, and `replay` agreed twice. The workers' shares of the micro-batches changed in 329 steps. Three
losses of power on one more machine each resumed from exactly the last `saved`, and that run ended equal to the reference.

In the second split the five slower hosts restored four times, each from a checkpoint that the other side had just made.
That breaks no promise, but the documents do not mention it.

Still not checked: promises 11 and 37, the plain loop of 19, `--exchange torch`, large models, a slow or full store, etcd
coming back empty, the dashboard's page and TensorBoard. Promises 9, 19 and 30 and the control without fsync were not repeated.
