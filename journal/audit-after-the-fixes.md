# The promises, checked before and after the fixes for lost work and wrong answers

An independent audit's recorder ran three etcd members, six hosts and a store, each as its own process in its own network namespace. It killed, froze and
cut them off, and compared every step, update, checkpoint and report with a reference. Half of the seeds used a directory and half S3.
That recorder is now in the repository, and [`make audit`](../tests/audit/README.md#on-one-machine) runs it.

| commit | seeds | faults | steps | checkpoints | restores | seeds with no finding |
|---|---|---|---|---|---|---|
| 506cd13, before the fixes | 3001 to 3008 | 298 | 7,000 | 1,425 | 57 | 2 of 8 |
| 0527615, after nearly all of them | 3301 to 3312 | 227 | 8,050 | 2,231 | 57 | 7 of 12 |

Before the fixes, woken hosts undid `--from-save` or ended the run, restores were older than a reported checkpoint, and a host with an empty directory
trained from step 0. None of that happened afterwards, and no bit or report was wrong and no checkpoint lost. The five findings are [known issues](../docs/limits.md):

| seed | finding |
|---|---|
| 3301 | An eviction after 8.87 s at a deadline of 5 s, of which 6.36 s count. etcd was cut off while the coordinator crashed. |
| 3306, 3312 | Evictions after 6.21 and 7.75 s. Two or three coordinators failed in a row. |
| 3309 | A restore waited for a host without the store. |
| 3311 | A host missed the job's failure, and stayed paused. |

Two more seeds, 3201 and 3202 at 245957d, each found a stalled new worker that was not evicted after a failover, which is known too.
Seeds 3401 to 3408 at af57592 (150 faults, 6,125 steps, 1,204 checkpoints) found only such known bugs, in six seeds, and so did 3501 to 3505, in two.

## The storm

`make storm` passed whole at 506cd13 (32 runs, 1,707 faults) and at 0527615 (29 runs, 1,943 faults). Its check still allows a late eviction after a failover.
The longest such wait was 2.65 s and 3.11 s, at a deadline of 1 s.

## The reviews' scripts

Of the 85 scripts for lost work, wrong answers and security, 83 pass at d43963f. The other two have lost their triggers.

| what the script showed | why it no longer can | what replaces it |
|---|---|---|
| TensorBoard and the dashboard keep retracted steps | Its layer acts on a count of its calls, which the preflight now refuses. | `tests/observe/test_going_back.py` |
| A state that was found corrupt is adopted after a failover | It injects its fault through `learning_rate`, which workers now compare. | The simulation's `tie_` faults |

Independent readers judged both replacements as strict. With its fault moved into the optimizer, the second script showed its bug in three runs of three before the fixes, and passed three of three after them.

## After the fixes for crashes, hangs and evictions

The recorder gained 13 kinds of episode: hosts that always raise, hang, crash or miscalculate, newcomers that do not fit, single hung requests, and stops without etcd. Its checker no longer allows
a cut-off coordinator to report healthy workers. Nine seeds on the way found an endless pause, which was fixed, and a [late eviction](bugs/late-complaint-in-a-failover.md).

At e033b3b, seeds 3701 to 3712 and 3609 had 244 faults, 5,950 steps and 1,124 checkpoints, on both stores. No bit was wrong and no checkpoint was lost. Nine seeds had no finding.

| seed | finding |
|---|---|
| 3701 | [A tie ended the run](bugs/mended-host-does-not-break-a-tie.md) with exit 1, although enough hosts were sound by then. |
| 3609 | [The faulty side of a tie got a stage alone](bugs/side-of-a-tie-alone-before-the-tie.md), and the run exited 2. |
| 3706, 3712 | [Evictions after 2.18 and 3.38 s](bugs/election-outlasts-the-rest-of-a-deadline.md) at a deadline of 2 s. In the first, the run had relays, and the worker was cut off along with its coordinator. |

`make storm` passed whole at 60c5255, a few fixes earlier (28 runs, 1,795 faults). Its check still allows a late eviction after a failover, and the longest wait was 3.55 s.

Of the reviews' 170 scripts, 164 passed at 55d421e. One more missed its set-up on a loaded machine, and passed when it was run again. Two are those above. The other three cannot set up:
one waits for a layout after its newcomer has already joined, one for a warning's old wording, and one allows a worker less memory than it now starts with. Tests of the project replace them.

## Independent testers

At 188adf5, three testers each took a part: the core, jobs and connectors, and the operator's tools. They showed 24 new bugs on real processes, among them silent wrong answers from plain use.
Further testers then attacked the fixes. Each bug's file says who found it.

The first tester also recorded seeds 3801 to 3817, on both stores and a loaded machine: 15 runs, 412 faults, 8,900 steps and 1,782 checkpoints. Seed 3806 was void, through the recorder's fault.
No record had a wrong bit or a lost checkpoint, except while planted damage stood.

| seed | finding |
|---|---|
| 3803, 3807, 3810, 3812, 3815, 3817 | [`replay` crashed on S3](bugs/replay-on-s3-crashes.md). |
| 3807, 3809, 3810, 3811 | [`verify` failed a sound run](bugs/retracted-restore-fails-verify.md). |
| 3801 | [An eviction after 2.16 s](bugs/election-outlasts-the-rest-of-a-deadline.md), at a deadline of 2 s. |
| 3804 | [One bad host of three ended the run](bugs/pair-with-one-other-host-stays-tied.md). |
| 3809 | A host that was still starting when a spot check failed was refused with status 2, while the others exited 1. |
| 3813 | `tests/audit`, on overloaded cores: eight checks failed, for `replay`, for slow restarts and what followed from them, and for a quota that gave no warning. |

After the fixes, another auditor ran seeds 3901 to 3920 with that recorder: nine at 9bb349b, seven at 1b66aa6, and four at c8564ca. They had 350 faults, 8,900 steps and 2,143 checkpoints.
No bit was wrong and no checkpoint was lost. Fifteen seeds had no finding.

| seed | finding |
|---|---|
| 3919 | [Two healthy workers were evicted](bugs/winner-evicts-hosts-that-lacked-etcd.md). |
| 3918 | [A finished run was called dead](bugs/finished-run-is-called-dead.md). The checker also missed some steps in a host's output, which were from before its restart. |
| 3909 | [Evictions after 2.24 and 2.36 s](bugs/election-outlasts-the-rest-of-a-deadline.md), at a deadline of 2 s. |
| 3906 | The run paused while three starting hosts waited for a frozen etcd. The auditor judged the checker wrong to count them as survivors. |
| 3911 | `export` found no checkpoint after `--from-save 0`. It had begun 3.2 s before the first, so the auditor judged the checker wrong. |

## A second set of testers

At 7c9c9b9, three new testers took the same three parts. They showed 31 new bugs on real processes: 6 in the core, 12 with jobs, and 13 in the operator's tools.

The first also recorded seeds 4001 to 4014, seven on each store: 294 faults, 6,450 steps and 1,774 checkpoints. No bit was wrong and no checkpoint was lost, and twelve seeds had no finding.

| seed | finding |
|---|---|
| 4014 | [Seven evictions after 2.22 to 2.77 s](bugs/election-outlasts-the-rest-of-a-deadline.md), at a deadline of 2 s, with the coordinator frozen or cut off. |
| 4004 | The checker read a checkpoint 0.56 s after `--from-save` had abandoned it. The auditor judged the checker wrong. |

P2, P19, P54, P56 to P58, P60, P63 and P67 held in small checks by other means. P49 was broken, since `verify` passed four of the wrong runs that this tester had caused with ties. P20 was not checked.
The tester of the tools also cut the power of an ext4 store 28 times, filled a store, and flipped some 650 bits in the run's records. No exported step changed.

Five more testers then attacked the fixes, and the fixes of their finds. They showed 27 more bugs, most of them caused by a fix. Two fixes were undone.

Of the reviews' 170 scripts, 163 passed at b0c6f73, on a machine with a load of up to 90. Five are those that [lost their triggers](changed-tests.md#five-scripts-that-lost-their-triggers).
`deaf_coordinator_evicts_every_healthy_worker` had an eviction after 1.77 s, at a deadline of 1.5 s. In `briefly_slow_worker_stays_out_for_a_minute` the worker was without its share for 38.7 s.
Both failed again at bf110e5 and at 7c9c9b9, at a load of 50. The first is [the known late eviction](bugs/election-outlasts-the-rest-of-a-deadline.md). The second was [a bug](bugs/second-slow-spell-lengthens-the-wait.md).

`make storm` at 769201c was ended after five of its runs, with 586 faults, on 15 cores of a busy machine. No bit was wrong, and two runs failed. Three of their findings are [late or repeated reports of dead workers](bugs/dead-worker-is-reported-again.md).
The other two were a wait of 2.27 s where 2.15 s were allowed, and a worker that was evicted as cut off from one whose cut had just ended. Their records are gone, but a second storm had findings of both kinds.
One is [a slow connection](bugs/stale-connection-after-a-cut.md). The other, of 2.18 s, is [the known late eviction](bugs/election-outlasts-the-rest-of-a-deadline.md): most hosts were lost, and the winner ran at half speed on a machine with a load of 60.
After these fixes, seed 0 had 348 faults at a load of 100. Its only findings were three such evictions, late by up to 0.11 s. The storm has not been run whole, nor on an idle machine.

After the last fixes, another auditor ran the recorder of `make audit` with seeds 4201 to 4211, each on one store: four at 0f5f2bd, and seven at 2d09aeb. They had 140 faults, 3,524 steps and 715 checkpoints.
No bit was wrong and no checkpoint was lost. All seven runs at 2d09aeb had no finding. The recorder has no episode for a copy or a backup of the store.

| seed | finding |
|---|---|
| 4202 | [An eviction after 2.97 s](bugs/election-outlasts-the-rest-of-a-deadline.md), at a deadline of 2 s. The worker's host had the coordinator, and froze. |
| 4201, 4202 | The whole machine was suspended for a minute, which the checker took for a stall of the run. Seed 4201 has no verdict. |

## The check repeated

At e7dbdb3, another auditor ran the recorder with seeds 4301 to 4308, three on a directory and five on S3. They had 130 faults, 3,250 steps and 536 checkpoints, and 39 of the 49 kinds of episode.
No bit was wrong and no checkpoint was lost. Seven seeds had no finding, though 4304 had an eviction after 2.12 s at a deadline of 2 s, within the checker's slack.

| where | finding |
|---|---|
| seed 4302 | [An eviction after 5.65 s](bugs/election-outlasts-the-rest-of-a-deadline.md), at a deadline of 5 s. The coordinator was killed, and its successor froze along with etcd's leader. |
| a flipped bit | New, and against P46. The history has no checksums, so `history` prints a flipped digit without a warning. `verify` finds that in a `loss`, but not in a `grad_norm`. `replay` finds both. |

These held, by other means:

- **Power.** Three hosts, etcd and an ext4 store lost their unsynced writes 16 times, also after a failover, a stop, `--from-save` and the last step. No reported checkpoint was lost. Without `fsync`, the first cut lost the store.
- **A full store,** twice, with a failover and a restart of all hosts. Training went on with a warning, and checkpoints were back within a second of the space.
- **A random bit in each of 25 files** of a store. `export` and a resume were right, or exited 1.
- **100 hosts** under `chaos`, on six cores, with five faults and a deadline of 15 s. All 51 steps had the reference's bits, and all 17 evictions were in time. The run was ended for lack of time, before its own verdict.
- **One small check each** of P19, P35, P49, P53, P54, P56 to P58, P60, P63 to P67 and P69. The script for P54 did not get its late eviction, and P60 had only one kind of processor.

The first runs for power and for the full store failed the auditor's own checker, whose longer reference had no evaluation at their last step. Their events were not kept. With that mended, the second runs passed.
Not checked: P20, a loss of power under S3, jumps of the clock, and the room for four checkpoints.

## After the last fixes

At c7966e8, another auditor ran the recorder with seeds 4401 to 4421, the odd ones on a directory and the even ones on S3. They had 154 faults, 4,256 steps and 1,026 checkpoints.
Each had two cores of a machine with a load of 55 to 135. No bit was wrong and no checkpoint was lost, apart from planted wrong gradients, which were found. Thirteen seeds had no finding.
Seed 4422, on S3, ended last and is not in those counts. It had no finding.

| where | finding |
|---|---|
| 4407, 4409 | [Late evictions](bugs/election-outlasts-the-rest-of-a-deadline.md): three after 2.61 to 2.68 s at a deadline of 2 s, and one after 5.25 s at 5 s, with two coordinators frozen in turn. |
| 100 hosts | `chaos` exited 1, for an eviction after 15.10 s at a deadline of 15 s. The coordinator's host was lost while most hosts were starting, on six busy cores. The known issue does not list that case. It was not repeated or traced. |
| 4404, 4406, 4408, 4414, 4415 | No new step within 60 s of starting all six hosts, which ended those runs early, and the last two before any fault. The auditor blamed the load, but ran no control on idle cores. |
| 4406 | A host that was frozen during `--from-save` dropped its worker when it woke. That is documented, so the auditor judged the checker wrong. |
| 4421 | The checker read a checkpoint with planted wrong gradients up to 0.62 s after `--from-save 0` had retracted it. An `export` that began 5 s before the first new checkpoint found none. The auditor judged the checker wrong in both. |

These held, by other means:

- **Power.** Twelve losses of unsynced writes on ext4 lost no reported checkpoint. Without `fsync`, the first cut lost the store. The first run failed after four cuts, since the auditor's script
  gave `--from-save` the oldest of four manifests, which seems to have been half pruned, and was refused. With the script choosing among the newest three, another seed passed all eight.
- **A full store,** with a failover and a restart, and **a random bit in each of 25 files**.
- **A flipped digit in the history,** which broke P46 before. `history`, `verify` and `replay` now exit 1.
- **The bits on 100 hosts,** with five faults: all 60 steps had the reference's. At most 86 workers trained at once.

Not checked: P19, P20, P35, P53, P54, P56 to P58, P60, P63 to P67, P69, a loss of power under S3, jumps of the clock, and any later commit.
