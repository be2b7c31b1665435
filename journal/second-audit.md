# A second independent audit

Written from the README, SECURITY.md, docs/ and the fixed interface, without reading the source, the tests, this
journal or the first audit. It is in `tests/second_audit/`, where `promises.md` lists each promise with its check,
and those that have none.

## How it works

Each machine runs one program under a recorder, which notes every line and exit status on a monotonic clock, and does
that machine's part of `script.py`. A run has 32 hosts with one worker each, three members of etcd, SeaweedFS and a
stranger, each on a virtual machine of its own. It uses `--stages 4 --save-every 8 --arithmetic portable`, and the
default deadline. Other machines each have an `unbroken run` on their own disk, with native arithmetic.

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
| 2 | `status` gives the loss. | It was null from a failover until the next step, so for the whole of a pause. |
| 3 | A store needs room for four saves. | Five and six folders, for up to 17 s, when saves were abandoned on a slow store or under a coordinator with a wrong clock. |

## Round 1

At a0392a3, on 32 hosts with `--fan-in 10`: 600 steps. Two checks failed, for findings 2 and 3. The first seven faults
of the script were left out for lack of time.

## What changed in the audit itself

No limit was changed after a failure.

- In the first rehearsal `training_goes_on` failed on the lone machine. The recorder had given Ctrl-C no duration, so the
  step that ended after it was not seen as part of the stop. It now notes the time until the exit.
- In round 1 the filling of a disk stopped short on ext4, and the recorder gave up. So no disk was quite full, and the lone
  machine's record has no end. It now fills again after a sync, and notes what is free.
