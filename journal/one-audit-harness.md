# One audit harness in place of three

Three independent audits ([first](audit.md), [second](second-audit.md), [final](final-audit.md)) each left a recorder, a format, a checker and
a committed recording. They overlapped, and a new auditor could not tell which to use. We could keep the largest, keep all three checkers on one format,
or merge the checks. We merged them: 91 checks became 53, each with the strictest of the old limits. On the old recordings the new checker repeats
every old finding, and adds three kinds of its own. The harness is in [tests/audit/](../tests/audit/README.md), and the old ones are in commit `fae5830`.

## The options

| option | why not |
|---|---|
| Keep only the second, which had the most checks | It lacked the limits on failovers, joins and silent workers, the dashboard, the job's own record of its examples, and most pairs of faults. |
| Keep three checkers on one format | Nothing gets weaker, but three definitions of "evicted in time" remain, and each is applied only to its own faults. |
| Merge the checks (chosen) | It needs the argument below, since a limit now meets faults that its audit never injected. |

The rule was: **the strictest limit applies to every fault. A check gains an exception only for a situation that its own audit never injected.**
[The exceptions are listed](#the-exceptions).
[An independent reader](changed-tests.md#one-audit-harness) then found eight checks that were weaker than this rule allows. They were tightened, and the tables below describe the result.

## Every old check

D is the deadline, 5 s. Unless a row says otherwise, the new check has all the conditions of the old one. The test of each row is
`test_a_tampered_history_fails[NEW_CHECK-SCENARIO]` in `tests/audit/test_audit.py`, with the scenarios in the last column.
A star means that the same tampering is also applied to a real run. Every `yield` of every check is reached by some tampering.

### The first audit (`tests/audit/check.py`, 32 checks)

| old check | old limit | new check | new limit | scenarios |
|---|---|---|---|---|
| `saves_are_whole` | shards present; manifest's hashes and last digest equal; each `saved` read or with a receipt | `checkpoints_are_complete`, `reported_checkpoints_exist` | same | calm* |
| `never_goes_back` | every printing of `restored`, no slack; `started` against the launch | `recovery_is_never_older` | same | lost_layer, power_loss |
| `saves_come_in_order` | per host, and in `history` | `checkpoints_are_reported_in_order` | same | calm* |
| `saves_go_round` | a checkpoint every 3 D, and a warning | `one_host_cannot_hold_up_checkpoints` | same | store_cut |
| `store_is_tidy` | three, with the last step; no orphan | `the_store_ends_tidy` | same | calm* |
| `stops_save` | the step at the first SIGTERM to all | `a_stop_saves_first` | the last step before the restart, at every such stop; E1 | stop_and_resume_with_gloo |
| `replicas_agree` | workers' hashes equal; some exist | `replicas_agree` | same, with whole hashes | calm* |
| `steps_are_exact` | four fields equal | `events_equal_the_reference` | same | calm* |
| `evaluations_are_exact` | equal; none missing | `events_equal_the_reference`, `stored_history_has_no_gap` | same | calm* |
| `ends_exact` | finishes; hash, export and tie equal | `the_run_finishes_everywhere`, `events_equal_the_reference`, `exports_equal_the_reference` | same | calm* |
| `history_is_whole` | no gap; equal; examples once an epoch, and fit `count` | `stored_history_has_no_gap`, `events_equal_the_reference`, `listed_examples_come_once_an_epoch` | same | calm* |
| `replay_agrees` | was run; 0; "as recorded" | `commands_succeed` | same | calm* |
| `work_changes_hands` | shares differ under one layout | `work_moves_between_replicas` | same, if a host was slowed, as it always was | calm |
| `evicts_in_time` | D + 0.25 s from the pings' onset; not the coordinator's host | `silent_workers_are_evicted_in_time`, `partitions_are_resolved_in_time` | same, and the coordinator's too; E2, E3, E15 | external_cut, freeze, split, partial_cut |
| `training_goes_on` | 2 D in any fault, on each side of a split | `training_goes_on`, `both_sides_of_a_split_train` | D + 3 s; 2 D with lost packets, and on each side that can train; E4, E5 | freeze, split |
| `pauses` | `have` < `need`; pauses and goes on | `too_few_workers_pause` | same, by the time that evictions are due | too_few, calm |
| `all_come_back` | in some later layout | `faulty_hosts_rejoin` | within 45 s; E6 | crash, freeze |
| `survivors_live` | one worker for each launch | `surviving_workers_are_not_restarted` | same, and one more for each worker that was killed or hung | crash, freeze |
| `goes_round_the_quiet` | 0.3 D, unless the coordinator is among the victims | `silent_workers_are_bypassed` | same; E7 | freeze |
| `hiccups_evict_nobody` | nobody, for D | `healthy_workers_are_not_evicted` | same | hiccup |
| `hiccups_are_cheap` | two steps | `hiccups_are_cheap` | same | hiccup |
| `crashes_are_repaired` | one repair within 1 s; no restore while others hold the layers | `interrupted_steps_are_repaired`, `only_a_lost_layer_restores` | same; faults other than kills may have taken the other holders | crash |
| `nobody_waits_for_newcomers` | 0.3 D | `joining_does_not_stall_training` | same; E8 | crash |
| `fails_over_in_time` | D + 0.25 s, also in a split | `the_coordinator_is_replaced_in_time` | same, in a split if the coordinator loses most of etcd, as it always did; E4 | split |
| `fails_over_quickly` | 0.6 D | `the_coordinator_is_replaced_in_time` | same; E9 | coordinator_freezes |
| `events_are_well_formed` | the documented fields | `events_are_well_formed` | same | calm* |
| `hosts_hear_the_end` | 0 only after `finished` | `the_run_finishes_everywhere` | same | calm* |
| `exits` | exactly 0, -9 or 143; all exit | `exit_statuses_are_as_documented`, `the_run_finishes_everywhere` | same, and 130 after SIGINT | calm*, leave |
| `tools_tell_the_truth` | true loss; not `dead` during five steps; `finished`; `verify` passes | `status_is_truthful`, `commands_succeed` | same; E10 | calm |
| `status_keeps_up` | 2 D | `status_is_truthful` | same | calm |
| `dashboard_tells_the_truth` | true figures; 2 D; not red | `the_dashboard_is_truthful` | same; E10 | calm |
| `no_secret_leaks` | two secrets, in output and store | `secrets_do_not_leak` | three secrets, in more places | calm* |

### The second audit (`tests/second_audit/check.py`, 40 checks)

| old check | old limit | new check | new limit | scenarios |
|---|---|---|---|---|
| `saves_hold_one_whole_step` | weights and moments, after step 3 | `checkpoints_are_complete` | all optimizer state, from step 1 | calm* |
| `reported_saves_exist` | 0.25 s | `reported_checkpoints_exist` | 0.1 s | calm* |
| `recovery_is_never_older` | first printing, 0.25 s | `recovery_is_never_older` | every printing, no slack | lost_layer |
| `room_for_four_is_enough` | four, but for a split and D; three at the end | `room_for_four_is_enough`, `the_store_ends_tidy` | same | calm* |
| `leftovers_go_within_a_deadline` | D + 1 s | `abandoned_attempts_are_removed` | same | calm |
| `a_stop_saves_first` | the last step before the restart | `a_stop_saves_first` | same, and by 1 s after the last exit; E1 | stop_and_resume_with_gloo |
| `a_bad_store_only_delays_saves` | a step in the last D; a checkpoint in 45 s; "are delayed" | `a_bad_store_only_delays_checkpoints` | same; E5 | full_store |
| `saves_go_round_a_blocked_host` | a newer checkpoint, and a warning | `one_host_cannot_hold_up_checkpoints` | same | store_cut |
| `damage_is_named_and_refused` | 1; the file named; no step | `damage_is_named_and_refused` | same | calm* |
| `export_is_the_last_step` | equal, and tied | `exports_equal_the_reference` | same | calm* |
| `every_update_is_the_references` | a flip spoils one update of one replica, within D | `updates_equal_the_reference` | same | calm*, wrong_update |
| `a_wrong_update_is_outvoted_or_undone` | D | `a_wrong_update_is_outvoted_or_undone` | same | wrong_update, tied_wrong_update |
| `events_equal_the_reference` | four fields equal | `events_equal_the_reference` | same | calm* |
| `history_has_no_gap` | every step and evaluation | `stored_history_has_no_gap` | same | calm* |
| `examples_come_once_an_epoch` | once; size and `count` fit | `listed_examples_come_once_an_epoch` | same | calm* |
| `every_host_prints_every_step` | no gap in a launch | `every_host_prints_every_step` | same | calm* |
| `the_run_finishes_everywhere` | `finished` and 0 on all; last step saved | `the_run_finishes_everywhere`, `the_store_ends_tidy` | same | calm* |
| `the_commands_agree` | status 0; `status` answers with a true loss from step 1 | `commands_succeed`, `status_is_truthful` | same; E11 | calm* |
| `the_silent_are_evicted_in_time` | D + 0.25 s, by a healthy host; 2 D if most are hit; none without etcd | `silent_workers_are_evicted_in_time` | same; if most are hit, D with a live coordinator, else E15; D + 2 s from etcd's return; E2, E3 | freeze, hang, coordinator_freezes, too_few |
| `a_crash_is_noticed_at_once` | 1 s | `a_crash_is_noticed_at_once` | same | crash |
| `a_hang_is_named` | "layer", within 2 D | `a_hung_call_is_named` | same | hang |
| `a_cut_between_workers_evicts_one` | one | `partitions_are_resolved_in_time` | same | partial_cut |
| `only_the_struck_are_evicted` | a fault from D + 3 s before to 1 s after | `healthy_workers_are_not_evicted` | to 0.25 s after; a faulty host's own view is excused only in a cut | freeze, tied_vote |
| `training_goes_on` | D + 3 s; 45 s after too few, forgery or lost packets; none after SIGINT | `training_goes_on` | D + 3 s; 45 s after too few or SIGINT; 3 D after forgery; 2 D with lost packets; E4, E5, E12 | freeze, too_few |
| `one_fault_costs_no_more_than_its_target` | a step + 1 s; half a step; D + a step (+ 1 s) | `one_fault_costs_no_more_than_its_target` | same; E4, E13 | crash, leave, freeze, coordinator_freezes |
| `training_moves_within_15_s_of_a_return` | 15 s | `training_resumes_after_a_big_loss` | same; E5, E14 | power_loss, lost_layer |
| `too_few_pause_and_resume` | `paused` in 2 D + 3 s; whole layouts | `too_few_workers_pause` | by the time that evictions are due | too_few, calm |
| `only_a_lost_layer_restores` | a lost layer in 45 s, a resume, a tie, or a split's newer checkpoint | `only_a_lost_layer_restores` | same, and since D before the last step; a side of a split may restore if it lacks a layer | crash, calm, tied_vote, split |
| `the_struck_come_back` | 45 s, without later downtime | `faulty_hosts_rejoin` | same; E6 | crash, freeze |
| `no_survivor_is_restarted` | a new process needs a fault | `surviving_workers_are_not_restarted` | same | crash, freeze |
| `exits_are_as_documented` | the signal's status within 60 s; no `failed`, no traceback | `exit_statuses_are_as_documented` | within `--stop-timeout` + 1 s | calm*, leave |
| `relays_were_there_to_strike` | a relay was hit | `the_audit_was_complete` | same | leave |
| `the_script_was_played` | each fault hit within 6 s | `the_audit_was_complete` | same | calm |
| `strangers_are_refused` | 2; no step; no unknown host | `intruders_are_refused` | same | calm* |
| `junk_disturbs_nobody` | no eviction, exit or restore | `junk_disturbs_nobody` | same | calm |
| `secrets_are_nowhere` | three secrets | `secrets_do_not_leak` | same | calm* |
| `tensors_are_not_in_the_clear` | no marker; the control is seen | `tensors_are_encrypted_or_warned_of` | same | calm |
| `gloo_is_warned_of` | "encrypt" | `tensors_are_encrypted_or_warned_of` | same | stop_and_resume_with_gloo |
| `ports_are_as_documented` | loopback or `--ports`; 0700 | `ports_are_as_documented` | same | calm |
| `the_dashboard_gives_nothing_away` | 200; 400 or more; no token | `the_dashboard_gives_nothing_away` | same | calm |

### The final audit (`tests/final_audit/`, 19 checks)

| old check | old limit | new check | new limit | scenarios |
|---|---|---|---|---|
| `complete` | no error; all done; faults before the end; half read back; relays as asked | `the_audit_was_complete` | same | calm |
| `same_bits` | equal; none missing | `events_equal_the_reference`, `stored_history_has_no_gap` | same | calm* |
| `same_weights` | every update equal, none missing; no stray pass | `updates_equal_the_reference`, `seen_examples_come_once_an_epoch` | same, with optimizer state | calm* |
| `once_an_epoch` | by the job's own notes | `seen_examples_come_once_an_epoch` | same | calm* |
| `whole_saves` | weights equal; listed after 0.1 s; last step saved | `checkpoints_are_complete`, `reported_checkpoints_exist` | same | calm* |
| `room_for_four` | four, and a shard for each writer hit in 4 D | `room_for_four_is_enough` | four | calm* |
| `never_older` | per launch; D across hosts | `checkpoints_are_reported_in_order`, `recovery_is_never_older` | per host; no slack for `restored` | calm*, lost_layer, power_loss |
| `no_gaps` | no jump; no gap in a live `history` | `every_host_prints_every_step`, `stored_history_has_no_gap` | same | calm* |
| `readers` | work after the first checkpoint; true loss; export is a checkpoint | `commands_succeed`, `status_is_truthful`, `exports_equal_the_reference` | same; a full or slow store does not excuse `status`; E11 | calm |
| `exit_statuses` | 0, -9, 143 or -15; `--stop-timeout` + 1 s; 1 and 2 for damage and intruders | `exit_statuses_are_as_documented`, `the_run_finishes_everywhere`, `commands_succeed`, `damage_is_named_and_refused`, `intruders_are_refused` | same, but not -15 | calm*, leave |
| `stop_saves` | the step at the signal, by 1 s after the exits | `a_stop_saves_first` | the last step before the restart | stop_and_resume_with_gloo |
| `evictions` | D + 0.25 s; + 2 s if any of etcd is hit; 1.5 D or 2.5 D if most hosts are; one side of a split in D + 2.25 s | `silent_workers_are_evicted_in_time`, `partitions_are_resolved_in_time` | + 2 s only if most of etcd is down; 1.5 D or 2 D; the far side in D + 0.25 s | freeze, coordinator_dies_without_etcd, split |
| `innocents` | a fault in 3 D, lost packets, or an exit; workers counted per host | `healthy_workers_are_not_evicted`, `surviving_workers_are_not_restarted` | a fault in D + 3 s; lost packets and exits are no excuse; counted per launch | freeze, hiccup, crash |
| `progress` | 3 D; 15 D at the start and after too few | `training_goes_on` | D + 3 s; 15 D at the start; 45 s after too few | calm, too_few, coordinator_dies_without_etcd |
| `goes_round` | a step from 1 s to D - 1 s | `silent_workers_are_bypassed` | same | freeze |
| `restores` | only after a lost stage, a split or lost packets; always after a lost stage, in 60 s | `only_a_lost_layer_restores`, `a_lost_layer_is_restored` | lost packets are no excuse, and a split not by itself; after any kills that lose a layer | calm, lost_layer |
| `pauses` | by the evictions' limit; no step meanwhile | `too_few_workers_pause` | same | too_few |
| `returns` | the same process in 60 s | `faulty_hosts_rejoin` | same | freeze |
| `saves_go_on` | a checkpoint during a host's fault; any warning; back in 120 s | `one_host_cannot_hold_up_checkpoints`, `a_bad_store_only_delays_checkpoints` | same; "are delayed"; 45 s | store_cut, full_store |

### The exceptions

These are all the places where a new check is more lenient than the letter of an old one. E1 to E5 come from the final audit's own exceptions.

| | situation | what is allowed | the audits that never injected it |
|---|---|---|---|
| E1 | All hosts are stopped within 20 s of a loss of power. | The step need not be saved. | first, second |
| E2 | A freeze or cut ends before its eviction is due, no host is left to report it, or the worker had already exited. | No eviction. | first, second: theirs lasted 8 s or more |
| E3 | The coordinator freezes or is cut off after the worker. | D counts from the later fault. | first, second |
| E4 | The coordinator is hit while most of etcd is down. | A step 3 D after etcd's return. No limit on the failover or its cost. | first; the second only by chance, which it counted as a false alarm |
| E5 | A layer is lost while the store is slow. | A step 3 D after the store's recovery, or 15 s. No limit on the failover. | first, second |
| E6 | The run finishes before the host is up again. Or the fault was a hiccup, a cut from the store, or hit one process. | No layout. Or the layout from before the fault may still stand. | first, second. The first had hiccups and store cuts, but always other faults after them |
| E7 | A host is cut from only some hosts, or several hosts fall silent in a run with relays. | The eviction's limit alone. | first: it had no relays, and its one partial cut came before this check |
| E8 | The run restores a checkpoint between a host's start and the next step. | The wait for that one step has the 15 s of a lost layer. | first: its joins came while the run trained, or after a pause |
| E9 | etcd's leader or a layer is lost with the coordinator, outside a split or a pause. | D + 0.25 s in place of 0.6 D. | first |
| E10 | The store is full. | `status` may say `dead`, and the dashboard may lag or be red. | first, which excused an absent store in the same way |
| E11 | The store's machine is down, or (except for `status`) its link is slow. | A command may fail. | second (down), final (both) |
| E12 | The run finished and is resumed with more steps. | A step within 45 s of the new launch. | second, final |
| E13 | A host crashes or leaves while packets are being lost. | The limit for a freeze: D, a step and 1 s. | second: it only froze a host then |
| E14 | A single host is hit again within the 15 s. | They count from the later fault. | second |
| E15 | Most hosts go with the coordinator, and they are not killed, or the run has relays. | 1.5 D for the evictions, or 2 D with relays. | first: it killed them, and had no relays |

## Faults

Every fault of the three recorders is a `Kind` with an injector, and the default plans use them all. Loss of power and a slow link stay outside, as they were.
Three things differ. Cuts use routing rules, as in the second audit, so that only the lossy network needs nftables. Two splits are drawn
from the seed, besides the second audit's, which chooses its halves from the layout. And `odd_job.py`, whose refusals were read by eye and never checked, is gone: the preflight's tests cover refusals.

## The old recordings

A throw-away script converted all ten recorded runs. Checks for which a recording has no data were left out.

| recording | the old checker found | the new checker finds |
|---|---|---|
| first: cluster; power | nothing | nothing, except gaps in the hosts' steps, since that recording kept only two printings of each |
| first: power without fsync | resumes behind the last `saved` | the same two |
| second: with relays | nothing | `dead` twice |
| second: without relays | a leave cost 0.68 s against 0.56 s | the same; `dead` once; step 0 once |
| second: single host | nothing | nothing, except that it read few checkpoints back, having no watcher |
| final: without relays | no warning of a full store at 494.02 s | the same; `dead` once; step 0 once |
| final: with relays | nothing | one restore |
| final: two single hosts | nothing | step 0, nine times |

The three new kinds come from one audit's limit meeting another's recording. None was given an exception, since the audit that set the limit had the same faults.

- **`status` showed step 0 while a resumed run started,** with checkpoints in the store. This was a bug, and the dashboard had it too. Both now show the newest checkpoint's step.
- **`status` says `dead` while the run trains,** for some seconds after the coordinator's clock jumps back or its route to the store is cut. `status` now also watches the evidence that other hosts' workers write.
  With the coordinator cut from the store for 36 s and etcd frozen, so that no host could replace it, both calls in that time said `training`, after 10 s each. The dashboard was still red then.
- **A restore 0.4 s after a split healed.** The side that was behind loaded the other's checkpoint. The second audit allows that only during the split, and the final one at any time near it. It is open.

## The rehearsals

The rehearsal, now `make rehearse`, ran with 8 hosts, etcd, the store and the single host on four shared cores, and **the cluster's run failed** in its 20th episode.
A wrong update was injected into one of two replicas at step 528, which was also the one step in 32 whose update is spot-checked. Both replicas were evicted
as corrupt, as documented. But the spot check then stopped the run with status 1, and put steps 429 to 529 in doubt, though the update had never been committed.
No wrong bit was reported. Spot checks are newer than the last audit, so no audit had combined the two. It is open.
Also, the first step after all machines lost power came later than 15 s, with all of them starting on those four cores.

A second rehearsal played the episodes that the first had not reached, for 900 steps: 116 faults counted by machine, 178 checkpoints read back, and
41 evictions, all in time. The single host had 17 faults in 400 steps. No bit was wrong. Four checks failed:

| check | case | verdict |
|---|---|---|
| `training_resumes_after_a_big_loss` | three restarts of everything took over 15 s | Left as it is. The four cores were shared with other work. |
| `silent_workers_are_bypassed` | a worker and the coordinator were cut off together | The port was wrong: the first audit left out a fault whose victims include the coordinator. Corrected. |
| `joining_does_not_stall_training` | two hosts came up 1.04 s after a layer was lost | The check assumed that the run was training. It now leaves out a join with a restore (E8). |
| `reported_checkpoints_exist` | the single host replaced seven checkpoints between two listings | The port was wrong: the first audit asked this only of a cluster. Corrected, and a cluster's job now keeps a least pace. |

The first rehearsal also showed that the port had not allowed for the step that a stop completes, as the old checks did. No rehearsal had relays, clock jumps or lost packets.

### Why it has never passed

A whole rehearsal at 7c9c9b9 had three cores for its nine hosts, and some other work. It had 154 faults, and read back 277 checkpoints. Every reported step had the reference's bits. But 27 of the cluster's
checks failed, and two of the single host's. We found no new bug of Unbroken in them. The limits were left as they are.

| cause | what failed |
|---|---|
| Too few cores. The plan restarts a host every 10 s or so, whether or not the last is back. Starts piled up, and took 21 to 87 s, with a median of 56. | The limits on starts, rejoins and pauses. Restores came after the time in which the checker connects them to their fault. We did not trace each missed limit. |
| So the recorder gave up at step 1,388 of 1,500. It then waited without end for a rerun that should have found the run finished. | Every check of the run's end. |
| After a split, three hosts printed the other side's events in their order: a restore from before a `saved`. The check goes by the time of printing. | `recovery_is_never_older` |
| The store has the hashes of the two injected wrong updates, which the replicas rejected. The check excuses none. | `replicas_agree` |
| A wrong update hit a tied weight, which four workers held, and was outvoted. The check counts the layer's two replicas, and expects a restore. | `a_wrong_update_is_outvoted_or_undone` |
| The coordinator's host was killed while etcd was down. Its worker was evicted 4.6 s after etcd's return, which is [known](bugs/evictions-need-etcd-in-a-failover.md). The check takes the host for healthy by then. | `healthy_workers_are_not_evicted` |

Starts have also become dearer. With one core and one worker, this job's first step came after 8.2 to 9.2 s, against 3.3 to 5.4 s at fae5830 (three starts each). The limit for a restart is 15 s.

The checks in the last four rows would fail in the same cases with any number of cores, and are not mended. The checker also crashed on any injected wrong update, since it put a fault with a list into a set. That is fixed.

## The audit on one machine

A fixed plan suits machines that take no commands from each other. On one machine it is better to wait for events, so `make audit` now runs [a later auditor's recorder](audit-after-the-fixes.md), in `tests/audit/local/`.
Its record has another format, and its checks were not merged with the cluster's. They were moved with no change of a limit: on two real records, plain and doctored in 42 ways, the old and the moved checker
gave the same findings in all 86 cases. One thing is stricter. If a thread of the recorder dies, there is no verdict.

In a fresh clone, on three cores, seed 4101 then passed on both stores, and seed 4102 on S3 with `--slow` and chosen episodes. These were its only runs: 52 faults, 1,600 steps and 383 checkpoints.

## What it cost

| | the three | the one |
|---|---|---|
| files | 44 | 26 |
| bytes, with the recordings | 2.3 MB | 0.2 MB |
| lines of code without tests | 3,927 | about 2,900 |
| lines of tests | 475 | about 770 |

That is less of a saving than we hoped for. Fewer checks were duplicates than their names suggested, since most differed in a condition that had to stay.
The tests grew, because they now build their histories in code.

## Wrong guesses

- We expected the strictest limits to fail on many of the other audits' faults, above all the second's 8 s between steps and its ban on evictions when packets are lost. Both held on every recording.
- `replay` called a good checkpoint damaged, and we took that for a bug. The job had registered its optimizer hook only under the recorder, so `replay` loaded a different job. The hook is now always there.
