# A second independent audit

Written from the README, SECURITY.md, docs/ and the fixed interface, without reading the source, the tests, this
journal or the first audit. It is in `tests/second_audit/`, where `promises.md` lists each promise with its check,
and those that have none.

## How it works

Each machine runs one program under a recorder, which notes every line and exit status on a monotonic clock, and does
that machine's part of `script.py`. A run has 32 hosts with one worker each, three members of etcd, SeaweedFS and a
stranger, each on a virtual machine of its own. It uses `--stages 4 --save-every 8 --arithmetic portable`, and the
default deadline. A lone machine has an `unbroken run` on its own disk, with native arithmetic.

The checker does not rely on Unbroken's hashes. The job's optimizer notes a checksum of its weights and moments after
every update on every worker. The store's machine reads each save as its manifest shows, and takes the same checksums.
Both must equal those of `reference`. A step's `count` is a checksum of its examples.

The faults: crashes, freezes, and cuts both ways, in and out, of workers, coordinators and relays; a split; bits flipped
through `/proc`; clocks two hours ahead and a day behind; full disks; a bucket over its quota; a store at 5 Mbit/s; 3% of
packets lost; an etcd that comes back empty; a wrong token, junk and a forged entry in etcd; a lost stage; a pause; and
the loss of power, with all unsynced writes, on six hosts and then on all hosts and etcd. Every second host comes back
with its disk wiped, though it is the same machine. The last stretch has `--exchange torch`.

```sh
sudo tests/second_audit/rehearse.sh /tmp/tapes    # most of that, on one machine
cd tests; python -m second_audit.record /tmp/tapes /tmp/record.json.xz; python -m second_audit.check /tmp/record.json.xz
```

The limits were set before the first rehearsal: an eviction within the deadline plus 0.25 s (twice the deadline if most
hosts die at once), a step within the deadline plus 3 s, and a return within 45 s.

## Findings

| | promised | seen |
|---|---|---|
| 1 | A cut-off worker is evicted within the deadline, 5 s. | 5.9 s and 5.6 s, in two rehearsals, when the coordinator's host reached etcd but no other host. Fixed: 3.6 s in round 1. |
| 2 | `status` gives the loss. | It was null from a failover until the next step, so for the whole of a pause. In the final round 1 answer still had none: a new coordinator knew step 194, and its predecessor had not been able to write the history for 8 s. Fixed since: `status` shows the last step whose loss it has (`tests/test_status.py`). |
| 3 | A store needs room for four saves. | Five and six folders, for up to 17 s, when saves were abandoned on a slow store or under a coordinator with a wrong clock. The promise was then weakened, and the cleaning made earlier. In the final round a writer died on the slow store, and five folders stayed for over 13 s with no failover. Since then the promise is back, and [a save waits for its room](saves.md#room-for-four). An upload that was already on its way can still land late. |

## Round 1

At a0392a3, on 32 hosts with `--fan-in 10`: 600 steps. Two checks failed, for findings 2 and 3. The first seven faults
of the script were left out for lack of time.

## The final round

At ece1b7b, with the same seed and limits, and the whole script: 600 steps on 32 hosts with relays, and 744 on the lone
machine, which lost power 8 times. Every update, step, evaluation and save equalled the reference, and no reported save
was lost. All 72 evictions that were due came in time, the slowest after 4.34 s. Six flipped bits spread nowhere.

**Of 32 checks, 26 pass.** Three fail for findings 2 and 3. Three fail, as far as the record shows, by faults of the
audit. They were left as they are, since there was no time to have a change checked and to run again:

| check | the one case | what would mend it |
|---|---|---|
| `the_struck_come_back` | A host lost power, and the script struck it twice more within the 45 s, 6 s and 15 s after its starts. It was back 17 s after the last. | Count from the last fault. |
| `a_bad_store_only_delays_saves` | The lone machine's warning came 0.03 s before the recorder noted that the disk was full. | Date the fault from when the filling begins. |
| `only_a_lost_layer_restores` | The lone machine's resume came 52 s after Ctrl-C, as the tampering lay between. The check looks back 45 s. | Allow a restore at any start of the whole run. |

`record.json.xz` is this round. To keep it small, it has the workers' checksums only for the saved steps that were
read; the round was judged with all of them. Runs without relays were audited only in rehearsals, on 8 hosts on one machine.
At ece1b7b one case failed there, in `only_the_struck_are_evicted`: a bit flipped in a stage of two, both were evicted, and
the run went back to its save. docs/failures.md allows that for a wrong update, and the check does not.

That stays so. Each replica hashes its state just before an update, and a flip up to then evicts it alone. A flip between
that hash and the next leaves two replicas with the same right hash before, and different ones after. The update is made in
place, so neither can repeat it, and both must drop their state. docs/failures.md now says that both are reported evicted.

## Seen, with no check failing

- A cut-off coordinator prints `evicted` for every healthy worker, and `paused`, on its own host.
- In round 1, a frozen relay got healthy workers left out of the layout for some seconds, though none was evicted.
- In round 1, one of eight hosts that were killed at once was evicted for silence, after 3.9 s, and not at once.

## What changed in the audit itself

No limit was changed after a failure.

- In the first rehearsal `training_goes_on` failed on the lone machine. The recorder had given Ctrl-C no duration, so the
  step that ended after it was not seen as part of the stop. It now notes the time until the exit.
- In round 1 the filling of a disk stopped short on ext4, and the recorder gave up. So no disk was quite full, and the lone
  machine's record has no end. It now fills again after a sync, and notes what is free.
- After round 1 the promise behind `room_for_four_is_enough` was weakened. That check stays, and
  `leftovers_go_within_a_deadline` was added for the new words, before the final round. It also holds a dead writer's
  shards to a deadline, where docs/saves.md says only that they go "while the next is written".
