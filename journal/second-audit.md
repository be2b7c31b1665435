# A second independent audit, on 32 machines

Our own tests share our blind spots, and the [first audit](audit.md) came before relays and many other changes. Instead of extending that audit, a new auditor wrote one
from the README, SECURITY.md, docs/ and the fixed interface, without reading the source, the tests, this journal or the first audit. It ran for six rounds on 32 machines,
under crashes, freezes, network cuts, flipped bits and losses of power. It found no wrong bit and no lost checkpoint, but seven other findings, such as late evictions and too many checkpoints in the store.
The last round passed all 40 checks, with relays and without.

The audit's files are in `tests/second_audit/` at commit `fae5830` ([one harness](one-audit-harness.md) has replaced it), where `promises.md` lists each promise with its check,
and those that have none. After round 2 another auditor took it over on the same terms, listed the promises afresh,
and added eight checks and eight faults.

## How it works

Each machine runs one program under a recorder, which notes every line and exit status on a monotonic clock, and does
that machine's part of `script.py`. A run has 32 hosts with one worker each, three members of etcd, SeaweedFS and a
program that attacks without the token, each on a virtual machine of its own. It uses `--stages 4 --save-every 8 --arithmetic portable`, and the
default deadline. One further machine, the lone machine, has an `unbroken run` on its own disk, with native arithmetic.

The checker does not rely on Unbroken's hashes. The job's optimizer notes a checksum of its weights and moments after
every update on every worker. The store's machine reads each checkpoint as its manifest appears, and takes the same checksums.
Both must equal those of `reference`. A step's `count` is a checksum of its examples.

The faults: crashes, freezes, and cuts both ways, in and out, of workers, coordinators and relays; a split; bits flipped
through `/proc`; clocks two hours ahead and a day behind; full disks; a bucket over its quota; a store at 5 Mbit/s; 3% of
packets lost; an etcd that comes back empty; a wrong token, junk and a forged entry in etcd; a lost stage; a pause; and
the loss of power, with all unsynced writes, on six hosts and then on all hosts and etcd. Every second host comes back
with its disk wiped, though it is the same machine. The next stretch has `--exchange torch`. Since round 3 there follow a
wrong update in a large group and in a group of two, a hang in a layer, a host and the coordinator blocked from the store, a slow
host, the coordinator cut off with etcd's leader, and SIGTERM to the coordinator and to 24 hosts.

At commit `fae5830`:

```sh
sudo tests/second_audit/rehearse.sh tapes    # most of that, on one machine; AUDIT_SEED and AUDIT_FLAGS vary it
cd tests; python -m second_audit.record ../tapes record.json.xz; python -m second_audit.check record.json.xz
```

The limits were set before the first rehearsal: an eviction within the deadline plus 0.25 s (twice the deadline if most
hosts die at once), a step within the deadline plus 3 s, and a return within 45 s.

## Findings

| | promised | seen |
|---|---|---|
| 1 | A cut-off worker is evicted within the deadline, 5 s. | 5.9 s and 5.6 s, in two rehearsals, when the coordinator's host reached etcd but no other host. Fixed: 3.6 s in round 1. |
| 2 | `status` gives the loss. | It was null from a failover until the next step, so for the whole of a pause. In round 2 1 answer still had none: a new coordinator knew step 194, and its predecessor had not been able to write the history for 8 s. Fixed since: `status` shows the last step whose loss it has (`tests/observe/test_status.py`). |
| 3 | A store needs room for four checkpoints. | Five and six folders, for up to 17 s, when checkpoints were abandoned on a slow store or under a coordinator with a wrong clock. The promise was then weakened, and the clean-up made earlier. In round 2 a writer died on the slow store, and five folders stayed for over 13 s with no failover. Since then the promise is back, and [a checkpoint waits for room](checkpoints.md#room-for-four). An upload that was already on its way can still arrive late. |
| 4 | A frozen worker is evicted within the deadline. | In both runs of round 3, a worker that was frozen for 8 s was never evicted. The run had suspected it and continued without it, and then the coordinator stepped down. Training did not wait. Fixed at e2b9664. |
| 5 | A host that leaves costs at most half a step. | One leave cost 0.68 s against 0.56 s in round 4, and 0.57 s against 0.46 s in round 5. Both fell on a step with an evaluation, which [explains most of it](#round-5). |
| 6 | As 4, and SIGTERM to one host hands over its work. | At e2b9664, on one machine: if the coordinator's host was told to stop while a worker was frozen, training stalled for over 5 s, and the eviction came as late as 7.6 s. Fixed. The script still lacks that pair of faults. See [below](#a-trial-of-the-last-fix). |
| 7 | Every host prints all steps from its start on. | In round 5, a host whose first step was 55 printed step 51 after a failover, and never 52 to 54. Fixed in f906c81, and not seen in [round 6](#round-6). |

## Round 1

At a0392a3, on 32 hosts with `--fan-in 10`: 600 steps. Two checks failed, for findings 2 and 3. The first seven faults
of the script were left out for lack of time.

## Round 2

At ece1b7b, with the same seed and limits, and the whole script: 600 steps on 32 hosts with relays, and 744 on the lone
machine, which lost power 8 times. Every update, step, evaluation and checkpoint equalled the reference, and no reported checkpoint
was lost. All 72 evictions that were due came in time, the slowest after 4.34 s. Six flipped bits spread nowhere.

**Of 32 checks, 26 pass.** Three fail for findings 2 and 3. The other three fail, as far as the record shows, by mistakes in the
audit. They were left as they are, since there was no time to have a change checked and to run again:

| check | the one case | what would fix the check |
|---|---|---|
| `the_struck_come_back` | A host lost power, and the script gave it two more faults within the 45 s, 6 s and 15 s after its starts. It was back 17 s after the last. | Count from the last fault. |
| `a_bad_store_only_delays_saves` | The lone machine's warning came 0.03 s before the recorder noted that the disk was full. | Date the fault from when the filling begins. |
| `only_a_lost_layer_restores` | The lone machine's resume came 52 s after Ctrl-C, as the tampering lay between. The check looks back 45 s. | Allow a restore at any start of the whole run. |

Until then, runs without relays were audited only in rehearsals, on 8 hosts on one machine.
At ece1b7b one case failed there, in `only_the_struck_are_evicted`: a bit flipped in a stage of two, both were evicted, and
the run went back to its checkpoint. docs/failures.md allows that for a wrong update, and the check does not.

That behaviour stays. Each replica hashes its state just before an update, and a flip up to then evicts that replica alone. A flip between
that hash and the next leaves two replicas with the same right hash before, and different ones after. The update is made in
place, so neither can repeat it, and both must drop their state. docs/failures.md now says that both are reported evicted.

## Rounds 3 and 4

Each had two runs of 32 hosts side by side, and two lone machines: the old seed, 48611, with `--fan-in 10`, and a new
one, 73529, without relays. Round 4 repeats round 3 after the fix for finding 4. There are 40 checks.

| round | commit | relays | steps | checks that pass | evictions in time | the slowest of those | what failed |
|---|---|---|---|---|---|---|---|
| 3 | c324267 | yes | 880 | 39 | 75 of 76 | 4.85 s | finding 4 |
| 3 | c324267 | no | 920 | 38 | 72 of 73 | 4.88 s | finding 4, and a wrong check (35ba7a5, below) |
| 4 | e2b9664 | yes | 760 | 40 | 76 of 76 | 4.90 s | |
| 4 | e2b9664 | no | 800 | 39 | 73 of 73 | 4.92 s | finding 5 |

In all four runs, every step, evaluation and checkpoint equalled the reference, and no corrupt update spread. No reported checkpoint was
lost, the store never had more than four folders, and `status` always had its loss. So findings 2 and 3 did not return.
The lone machines passed every check, each through 8 losses of power.

`record.json.xz` is round 4, with one of its lone machines. To keep it small, it has the workers' right checksums only
for the saved steps that were read; the round was judged with all of them.

### A trial of the last fix

Round 4 does not test the fix for finding 4: in both runs the coordinator stepped down only after the eviction. So a short
script was played on 8 hosts on one machine, with no relays. It froze a worker for 9 s, and then sent a signal to the coordinator's host.

| the second fault | at c324267 | at e2b9664: evicted, after the freeze |
|---|---|---|
| SIGKILL after 1.5 s | never evicted | 2.4 s |
| SIGTERM after 1.5 s | never evicted; the host left in 0.9 s | **7.6 s**; the host left in 5.9 s, and no step came for 5.7 s |
| SIGKILL after 3 s | not tried | **5.7 s** |
| SIGTERM after 3 s | not tried | 4.0 s, and again at 8.8 s; the host left in 5.7 s, and no step came for 5.1 s |

Each was tried once. `script.py` does not have this pair of faults yet. The developers then found two causes:

- **The stall came from the store,** and was older than that fix. A coordinator that left waited a deadline to write its history, and kept the leadership
  meanwhile. It now waits 0.3 s if others can take over (f41107b). With a store that hangs, a test's stall fell from 4.8 to 0.9 s.
- **The new coordinator restarted the frozen worker's deadline,** since after a vacant leadership it allows time for a rival coordinator. That gave 6.3 s. It now waits
  0.7 s for a worker that was silent before (713f1a9).

At 713f1a9 the four cases gave 2.5, 3.5, **5.7** and 4.4 s, in the table's order. In the third the killed host was a stage's last holder, and the new coordinator waits half a deadline
for holders before it evicts anybody. So that eviction came 2.7 s after the second fault, and later than the deadline of the first. A silent worker's 0.7 s now run during that wait, which only a scripted simulation has tested. These fixes came after round 4.

## Round 5

At d335429, with the seeds, script and checks of round 4, run by a third auditor.

| relays | steps | checks that pass | evictions in time | the slowest | what failed |
|---|---|---|---|---|---|
| yes | 880 | 40 | 74 of 74 | 4.89 s | |
| no | 880 | **38** | 74 of 74 | 4.87 s | findings 5 and 7 |

Every step, evaluation and checkpoint equalled the reference, no reported checkpoint was lost, and the store never had more than four folders.
The lone machines passed, each through 8 losses of power. The three [stricter checks](changed-tests.md#the-wider-checks-are-narrowed) give the same results.
`record.json.xz` is still round 4.

- **Finding 4's fix was tested this time.** In both runs the coordinator stepped down during the frozen worker's silence. The worker was evicted 2.0 and 3.0 s after the freeze.
- **Finding 7.** A new coordinator reported step 51 again, just before step 70. The other hosts had printed it already. It had the right bits.
  We infer the cause: a worker had been left out of the layout since step 51, and still held that step as unrecorded. `StepLog.learn` took such steps
  without asking what the other workers know to be recorded. That worker was healthy, and was left out for 19 s.
- **Finding 5 is mostly a flaw of the check.** In both rounds the leave fell on the step that carries an evaluation, and the check compares it with a step without one.
  Here that step took 1.49 s. The last such step, with the same `--exchange` and no leave, took 1.50 s. In round 4 it took 1.81 s, and the next two 1.50 and 1.55 s.
  The check is unchanged, and both rounds count as failing it.

## Round 6

At 098c823, with the seeds and script of round 5, and the three stricter checks. It was run once, and no check was changed.

| relays | steps | checks that pass | evictions in time | the slowest | what failed |
|---|---|---|---|---|---|
| yes | 880 | 40 | 76 of 76 | 4.87 s | |
| no | 880 | 40 | 73 of 73 | 4.87 s | |

Every step, evaluation and checkpoint equalled the reference, no reported checkpoint was lost, and the store never had more than four folders.
The lone machines passed, each through 8 losses of power. As before, a check with no case counts as passing: the one on damage has cases
only on the lone machines, and the one on relays only with relays. `record.json.xz` is still round 4.

- **Finding 7 did not come back.** No host's steps have a gap. That is weak evidence for f906c81, as round 5's coincidence did not recur:
  there a failover came at 72 s, while a worker was idle, and here none came in the first two minutes. `tests/simulation/test_findings.py` has the case.
- **Some steps are still reported again,** as docs/commands.md allows after a failover, and as in round 5. Hosts went back by 7 and 8 steps when a
  coordinator that could not write the history stepped down, and one side did by 15 and 17 when the split healed. Once, 8 hosts went back by one when 24 left.
- **Finding 5 did not come back, by chance.** The leave cost 0.20 s against 0.44 s, and 0.07 s against 0.47 s. Neither fell on a step with an
  evaluation. One that does can fail the check again.
- **Finding 4's fix was tested again.** In both runs the coordinator stepped down during the frozen worker's silence. The worker was evicted 3.1 and 2.7 s after the freeze.

## Seen, with no check failing

- A cut-off coordinator prints `evicted` for every healthy worker, and `paused`, on its own host.
- With 7 workers and `--stages 4`, the planner often chose groups of 1, 1, 4 and 1, where a second fault costs a restore.
- In round 1, a frozen relay got healthy workers left out of the layout for some seconds, though none was evicted.
- In round 1, one of eight hosts that were killed at once was evicted for silence, after 3.9 s, and not at once.

## What changed in the audit itself

No limit was changed after a failure.

- In the first rehearsal `training_goes_on` failed on the lone machine. The recorder had given Ctrl-C no duration, so the
  step that ended after it was not seen as part of the stop. It now notes the time until the exit.
- In round 1 the filling of a disk stopped short on ext4, and the recorder gave up. So no disk was quite full, and the lone
  machine's record has no end. It now fills again after a sync, and notes what is free.
- After round 1 the promise behind `room_for_four_is_enough` was weakened. That check stays, and
  `leftovers_go_within_a_deadline` was added for the new wording, before round 2. It also holds a dead writer's
  shards to a deadline, where the docs said only that they go "while the next is written".

The second auditor judged round 2's failures again from the record, and found the checks wrong, not the system:

| commit | check | change |
|---|---|---|
| 2763a60, 4651a62 | `the_struck_come_back` | The 45 s still count from the first fault, but not while a later one holds that host down. |
| 3b859ff | `a_bad_store_only_delays_saves` | The store is full from when the filling begins. The warning must now say that checkpoints are delayed. |
| f604839 | `only_a_lost_layer_restores` | It allows the first restore within 45 s of the start of all hosts, before any step. |
| 3a71cb1 | that one, and `only_the_struck_are_evicted` | Both of a group of two may be evicted as corrupt, if the flip fell into an update and a restore follows. |
| 2e44df3 | `every_update_is_the_references` | The optimizer's trial before step 1 grew to 106 updates, which failed a rehearsal. They must equal the reference's own trial. |
| 35ba7a5 | `only_a_lost_layer_restores` | In round 3, one side of the network split was at step 223, and loaded the other side's checkpoint of 224. A restore in a split may go forward. |

Three rehearsals came before round 3. One failed `training_goes_on` and `one_fault_costs_no_more_than_its_target`, since the
host that the script freezes while etcd is down happened to coordinate. docs/cluster.md says that this waits for etcd.
Both checks stay as they are, so that chance can fail them again.
