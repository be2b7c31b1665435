# Planted bugs

A check that has never failed may be unable to. So each bug here is planted alone, and a test fails unless the named
check catches it.

    pytest tests/test_planted.py tests/test_durability.py tests/simulation -k "not promises"

## The eight that matter most

| bug | planted in | caught by |
|---|---|---|
| Apply before the decision | the simulation: a halted worker applies the gradient that it has voted for | `commit` |
| An old generation accepted | the simulation: a worker obeys an earlier `Halt` | `fencing` |
| Manifest before a shard | the simulation: a writer says that it is done before it writes | `saves` |
| A silent fall back to an older save | the simulation: the catalogue passes over a damaged save | `saves` |
| A float sum | a real run of two workers: each sum is rounded to float32 after every addition | `verify --against` the reference: a step differs |
| A skipped example | a real run: one micro-batch of step 3 loses its first example | `verify`: the step's examples are not those of the data order |
| A snapshot without a copy | a real run: the save of step 2 reads its tensors after the next update | the coordinator: the shards' hashes are not the agreed ones, so it warns and writes no manifest |
| No fsync | the real directory store, over a model of a disk: once for files, once for folders | `test_durability.py`: a file gets its name before its bytes are synced; a file is lost after `put` has returned |

The reference gets the same bug as the run, since the two share their arithmetic. So the comparison alone misses the
skipped example, and it takes `verify`'s own count of the examples. A run with no bug passes the same checks.

The model disk watches the real calls, and keeps a file's bytes or a folder's names as of its last fsync. That is
harsher than the disks of [the audit](audit.md), where real losses of power also caught a missing fsync, but where any
fsync keeps all names.

## The others, in the simulation

They are in `tests/simulation/planted.py`, and each must be caught within 3,000 seeds.
[simulation.md](simulation.md) says what each check means.

| check | bugs |
|---|---|
| `commit` | decide without a lost worker's vote |
| `saves` | shards of a save under way cleaned up; a lost coordinator's shards go unclaimed |
| `room` | uploads need no room; uploads to a save that was given up are not awaited |
| `replicas` | a skipped micro-batch; no self-check of corrupt state; no self-check between vote and update; the balance is not checked; a lost share is not dealt again; an exchange overwrites the sums that are kept; second halves are dropped at a halt; a pupil's hash is not checked; an exchange does not wait for mates |
| `exact` | replicas' hashes not compared |
| `healthy` | a paused coordinator blames its workers; a lost order is not repeated |
| `deadline` | the silent are never evicted; a worker that hears nothing is waited for; cuts between workers ignored |
| `unreported` | a successor forgets the suspects |
| `history` | a failover drops unrecorded steps |
| `liveness` | the evicted never return; kept tensors are not sent again; pupils never join; layouts never stop changing; an errand's result is not passed on |
| `crash` | keepers of two generations mixed |
| `balance` | a kept attempt forgets its balance; a giver does not forget |
| `memory` | an errand's outputs are sent again; a giver ignores its mate's memory; new quotas ignore the memory for repairs |

## What this does not show

- A bug in the trainer, the attempt or the writer is planted in its model. That shows that the check would see it,
  and not that the real file is free of it.
- Keepers of two generations claim the same passes, and the coordinator raises as it counts them. No sum is reached.
  Since a successor goes by the latest layout, none of 3,000 seeds offers it such keepers, where 12 did. So that bug is planted
  together with the old choice of layout, and a transcript in `test_findings.py` tests the guard alone.
  The exchange that overwrites kept sums is the bug that shows micro-batches counted twice.
- `hand-over` and `failed` have no planted bug. Each has found a real one.
