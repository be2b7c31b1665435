# One ledger decides who may write and what was saved

## The problem

Nothing recorded which checkpoints counted. `_committed_steps` inferred it from two listings, receipts, a hint, a chain of links, the last `saved` in the history,
the timelines' records and a copy of those. Findings, going back, reinstated checkpoints, attempts and endings had eleven more kinds of file.
Each kind had been added for one race, and had races with the others, since a store has no conditional delete and a write may arrive at any later time.
Nothing recorded who may write either, so two clusters could train in one directory, and a frozen host could undo a backup.

## The design

`ledger/N` is created once, and has the hash of entry N-1. So an append is a compare-and-swap on the run's whole state, and the state is a pure fold with rules
(`ledger/state.py`). Three things follow:

- **A delete needs no fence.** A file is deleted only once the ledger shows that nothing can ever need it, which never changes again.
- **Races become orders.** A finding and a pruning, or a going back and a commit, are two entries. The second writer reads the first and decides again.
- **A writer is fenced** by the entry that it must follow. It also checks that the store still has that entry, before and after its own write, which finds a backup.

## Options

| question | options | choice |
|---|---|---|
| How to find the last entry | List the folder: 30 requests on S3 for 30,000 entries, for each of 1,000 hosts, and stale on a cached mount. Search by doubling: 30 reads, and a missing entry silently ends the search early. A snapshot file. | The snapshot: 4 reads. It is written after the entry is durable and before `saved`, so it also shows a lost last entry. |
| Where the state is kept | In every entry: it grows with the timelines and the kept checkpoints, 30,000 times over. Only in the snapshot. | The snapshot, and every hundredth entry. With the snapshot alone, its loss would cost every starting host 30,000 reads. |
| Pruning old entries | A deleted number could be created again by a writer that wakes. | Never. 30,000 entries are 9 MB, and replace as many `next-save` files. |
| When a checkpoint is pruned | By an entry of its own, which a full store cannot take. In the entry that saves the next. | In that entry, so a full store is cleaned up without a write. |
| The manifest's path | Always `manifest.json`: after a going back, a late delete or write hits the new checkpoint, which is why receipts held copies. Always unique: scripts that open `manifest.json` break. | `manifest.json` for the first manifest of a step, else a unique name, with a copy at the usual one that nothing depends on. The manifest of a commit that was cut short therefore stays until the run has saved that step. |
| An attempt's outcome | A claim file with the manifest, which a successor finishes. An `Abort` entry. | `Abort`, for a coordinator's own attempts too, so that a successor may adopt one. It needs room for one small file, where an empty claim needed none. |
| A superseded launch's last write to its log | Record in each launch how far the history reached: the state grows with every launch, and a stale listing would discard sound steps. Check the ledger before each write. | The check. A process that freezes between the check and the write still makes that one write. So a launch that changes later rates or batch sizes [says so](bugs/late-write-of-a-superseded-coordinator.md). |
| Accepting a doubt | Delete the marker, as before. A flag of its own, which a scheduler's line would repeat for the next finding. | `--from-save STEP --accept-doubt`, which is obeyed once like any going back. |
| Older runs | Move their files at the first start, in many writes. Fold them into a state in memory. | In memory, so commands that only read write nothing. Entry 1 stores that state, and the conversion is one write. |

## Numbers

Requests for one checkpoint of two shards, with three kept, counted on a store in memory. They leave out the reads by which 11de66a fenced each write.

| | 11de66a | ledger |
|---|---|---|
| commit | 5 writes, 2 listings, 9 reads | 3 writes, 7 reads |
| clean-up | 6 deletes, 4 listings, 10 reads | 3 deletes, 1 listing, 14 reads |
| find the newest step | 3 listings, 5 reads, and the history's tail | 4 reads |

With 30,000 entries on a local disk, a read took 0.13 to 0.41 ms, and a replay of all entries 1.2 to 1.3 s (three times each, on a busy machine). `verify` always replays.

## What went wrong

- The first reader checked its known entry *before* it read the state. A test that stalls it at every request put a backup in between, and the writer appended to the backup. The check now comes last.
- Fewer requests draw fewer random numbers in the simulation, which shifted every seed. Three scripted tests failed. They also failed on 11de66a, for 10 of 24, 7 of 10 and 11 of 24 seeds.
  Two had left a precondition to chance, and now state it. The third shows [an open bug](bugs/hiccup-at-the-end-of-an-election.md) with another seed than before.
