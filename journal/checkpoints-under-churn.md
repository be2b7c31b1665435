# A checkpoint that outlives its writers

Each replica copied only its own share of a checkpoint, and the next update then destroyed that step's state everywhere else. So a lost writer ended the attempt, and a run that
[lost hosts more often than a checkpoint takes](bugs/steady-churn-prevents-every-checkpoint.md) never saved. The target: a third of the hosts go every 20 s, each host needs 30 s for its share,
and the run saves at least every 90 s. Training must not wait longer for a checkpoint than before, or use more memory.

Now the replicas copy each other's shares to their disks in the background, newcomers copy them from those, and a successor finishes its predecessor's attempt. It took all three.

## Where a lost share can come from

| option | assessment |
|---|---|
| Each replica copies the whole stage while training waits | The wait would be that of a lone replica: 200 ms for 256 MiB, against 30 ms with 8 replicas. Not built. |
| Name shards by their agreed hash, so that the next attempt reuses them | Every trained tensor changes in every step, so only frozen weights would be reused. It suits a stop, where the state stands still. Not built. |
| Take the missing shards from a later step, with the updates in between | An update is as large as the weights, so ten steps cost more than the checkpoint. Not built. |
| Fork the worker, and let the kernel copy on write | The next update doubles the memory, and no device allows it. Not built. |
| The owner sends its share to k peers at once | Every checkpoint would cross the network k times, in calm runs too. With 512 hosts k must be about 8. Not built. |
| **Copy the peers' shares during the next step** | Chosen. Passes do not change the state, so a thread can write the live tensors to `TMPDIR` until the next update, which does not wait for it. A step hashes its stage three times and all-reduces it, so it usually outlasts the copy. |

All replicas cut a stage into the same numbered shards. The permit now names the shard, and a worker that has finished its share stands by for orphans (`coordinator/uploads.py`).
The commit still checks every tensor's hash against the agreed state, so a torn or corrupt copy costs only its attempt.

The copies need a file's bytes without a second copy in memory, so `encode` now writes the safetensors header itself. Processor time for a stage of 256 MiB in 192 tensors,
in ms on a busy machine (two alternating runs, each the median of seven):

| replicas | training waited at 11de66a | training waits now | the background copy |
|---|---|---|---|
| 1 | 202, 207 | 170, 151 | 0 |
| 2 | 107, 117 | 85, 75 | 45, 44 |
| 8 | 29, 33 | 18, 20 | 73, 74 |

## What each part gains

The longest time without a save in 300 s of the target's churn, for three seeds. 300 means that the run never saved. With 9 hosts, these are simulated runs as in `tests/simulation/test_churn.py`.
With 512, only `Uploads` is real: a model stands in for the workers, with two stages of 1,024 shards, copies at 100 MB/s, and the coordinator lost in a third of the rounds. No real run had over six hosts.

| | 9 hosts, oldest go first | 9, at random | 512, oldest first | 512, at random |
|---|---|---|---|---|
| start over, as at 11de66a | 300, 300, 300 | 300, 300, 300 | 300, 300, 300 | 300, 300, 300 |
| replicas' copies | 300, 300, 300 | 122, 121, 172 | 254, 300, 262 | 254, 300, 253 |
| and a successor adopts | 244, 244, 244 | 71, 209, 255 | 254, 300, 262 | 254, 114, 253 |
| and newcomers copy | 45, 45, 49 | 41, 46, 40 | 52, 54, 52 | 63, 54, 60 |

With 512 hosts, `Uploads` took 2% of a core, and its longest call 80 ms.

**Copies without newcomers were our first design (5b77389), and they are not enough.** Only the replicas that had the step can write it, so each loss slows the rest. If the oldest hosts go first, those replicas
have 20 s of uploading left on average, and need 30. With six real hosts, the reproducer saved once in 120 s. So once an attempt is slow and has lost a holder, members and learners that lack
its shards copy them from a holder (`worker/courier.py`). That moves a stage for each newcomer, as its catching up does. Calm runs move nothing.

**A successor adopts the attempt.** Each permit carries the hash of the agreed state, and holders report that, their layers' hashes and what they hold. The predecessor may still be alive, and abandon the same attempt.
That is safe because even a coordinator's own attempt is aborted in [the ledger](ledger.md) before its shards are deleted.

**A wrong guess:** that the holders' own reports are enough for a successor. What a dead writer had written was known only to the dead coordinator, and newcomers had not copied those shards.
A simulated attempt was lost that way after all its first workers had gone. Now each written shard of a slow attempt has up to ten witnesses. A progress file in the store would be surer, but adoption would have to wait for a read.

**Another:** that a newcomer should copy everything, in order, from any holder. With 512 hosts all newcomers then had the same first shards, and no orphans, and a checkpoint took up to 213 s.
Now an order has 16 shards, orphans first, from a holder that has some, and each worker begins at another.

## On real processes

Nine hosts trained a model with 96 MiB of state, in steps of 2.3 to 3 s. Every 20 s the three oldest were killed and replaced, which took the coordinator in most rounds.
The store took 0.36 MiB/s from each writer, so nine needed 30 s. Each row is one run.

| | seconds between saves | from a worker's start to its place |
|---|---|---|
| one shard for each host | 95, and no second save in 85 more. Two extra failovers were our probe's fault | |
| the same, again | no save in 80 | |
| **a share in up to four shards** | 57, 41, 53, 47 | 29 of 30 joined when the running step ended, and one a step later. All ten batches joined whole |

The simulation had missed this, since its shares have six shards each. A real share of 11 MiB was one shard, which takes 30 s, and a host that went after 20 s had added nothing.
The joins are those of [a snapshot during the step](cost-of-a-fault.md).

## Left as it is

- A stop abandons an older attempt that has lost writers, as it did. `--keep-every` will have to exempt its steps.
- A writer that is lost before it has reported its share ends the attempt. Nothing is written by then.
- A lone replica has no peer. On a tmpfs, copies must fit in spare memory, and newcomers make none.
- A shard is the unit of loss, and nobody takes work from a slow but live owner. A host that needs longer for one shard than it lives adds nothing.
- A stop that saves without a coordinator needs nothing undone: shards are already numbered by group, and a holder's report describes an attempt whole.

## Which checkpoints to keep

`checkpoint/retention.py` fills four places, in this order: the newest, the safe checkpoint for open spot checks, the reserve for hosts that never answered, and a recent one. The recent one is held until it is 100 steps old,
and so also becomes the next safe one.

With a reserve, no place is left for a second old checkpoint. While hosts are lost all the time some check is always open, so the safe one would never be renewed, and any finding would undo all steps since.
So a check holds on to a checkpoint only if that is from shortly before it, and is otherwise left to the reserve. The price: a host that was away when the safe checkpoint was renewed, about once an hour, and then reports a finding, sends the run back to the reserve.
`--keep-saves 5` avoids that. For `--keep-every`, leave its steps out of the list that `to_keep` gets, as a fork's first checkpoint is.
