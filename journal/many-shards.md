# Checkpoints of 36,000 shards

## The problem

A state of 600 GB has at least 36,000 shards. The aim was one checkpoint a minute on S3 at 20 ms a request. Until now, that size had only been extrapolated from 48 shards, which pointed at the deletes alone.
`benchmarks/many_shards.py` saves that many tiny tensors, one shard each, from 64 real workers in eight stages. Its S3 server is a stand-in in memory, with a fixed delay.

**Our first guess was wrong.** At `4148adbd`, whose deletes already ran side by side, the run evicted healthy workers even with no delay at all, and in the one run whose whole output we kept, it saved nothing: see [the bug](bugs/reports-grow-with-the-square-of-the-shards.md).

## The limit

| for each checkpoint | requests | the least time |
|---|---|---|
| uploads | 36,000 | 11.3 s for 64 writers with one request each. AWS takes 3,500 a second for a prefix, which is 10.3 s. |
| deletes | 36,000 | 10.3 s at AWS's rate. They come first, or the store would need room for six checkpoints. |
| listing the new shards, for the commit | 36 | 0.7 s |
| manifest and ledger | about 10 | 0.2 s |

That is 22.5 s. The real bytes would add little: 600 GB over 512 links of 1 Gbit/s take 9.4 s, within the time of the uploads.

## Where the time went, and what changed

With 4,000 shards, eight workers and no delay, the coordinator took 75% of a core. In a profile, 45% of its time decoded reports, 27% compared each with the last, and 10% rebuilt the set of a holder's shards.

| change | what it gains | how we know |
|---|---|---|
| A report has only the shards that the coordinator has not confirmed. A successor gets all. | 30 to 36 s a checkpoint became 3 to 5 s, at 4,000 shards with no delay. | One run each on four busy cores, together with the next three rows. |
| The coordinator expects a writer to free the shard that it has uploaded. | The 10% above. | The profile. |
| `Store.delete` takes many paths. Six calls of 120 follow each fence. S3's client makes the requests without the GIL, and a directory is synced once for a call. | 101 s of deletes become 9 s, and 72,000 requests 36,400. | Counted. |
| A clean-up parses only the names that it does not know. | Several regular expressions for each of 144,000 files. | Counted. |
| A clean-up reads a manifest only once. **Undone:** see below. | Three or four manifests of about 10 MB for each clean-up, which runs every 2 s after a fault. | Counted. |
| Witnesses are counted only for the shards that may lack some. | 18% of the coordinator's time at 36,000 shards. | A profile after the other changes. |
| A listing comes page by page, and reports progress. | One that takes over 40 s is no longer given up. | Not measured. |

The changes were not timed one by one. They deleted the thread and the check of the bucket's owner that each delete had, and the placeholder with which a worker [claimed a part in an attempt](bugs/checkpoint-waits-for-a-writer-that-never-began.md).
A fence now covers 720 deletes and not 128, but for a shorter time: seven requests in a row, and not sixteen.

We did not use S3's `DeleteObjects`. [Some servers lack it](bugs/server-without-bulk-delete.md), and AWS counts each key against the same rate.
Nor does a permit name several shards. That would speed up only tiny ones, and a plan has memory for one upload.

## Results

Seconds from one checkpoint to the next, back to back, with a pruning and 20 ms a request. The commits took turns on an idle machine with 32 cores. In the first round, and less in the second, its virtual processors waited for real ones.

| | `4148adbd` | now |
|---|---|---|
| 36,000 shards, 64 workers | In all three runs, evictions without a fault, within 165 s. | not reached in time, 61.5, 56.9 |
| the same, with no delay and no pruning | | 53 to 61, 23 to 26, 19 to 22 |
| 2,400 shards, 16 workers | 61.4, 23.7, 18.2 | 21.2, 13.8, 10.7 |

**The aim is only just met, in the one undisturbed run,** at 2.5 times the limit. The runs of 2,400 shards passed `verify` against a reference, but for the first old one, which our time limit ended.
That limit, of 255 s, also ended all runs of 36,000 shards before their `verify`. So their bits are unchecked.

**The timed commit also remembered the manifests, and today's code does not.** With that change, in `212bd40b`, two of three runs of `test_while_both_sides_of_a_partition_train` in `tests/simulation/test_room.py` never saved again.
The change only moved their timing into [an older bug](bugs/room-for-four-is-not-always-enough.md), for which we had no safe fix. So we undid it, and did not time the result. It probably takes a few seconds more, and **misses the aim**.

## What stands in the way

- Each upload follows a check of the bucket's owner, and a round trip for its permit. Those are two requests in a row for 562 shards: 22.5 s. With eight workers we measured 54 ms for a shard. The brief's 512 writers would each have 70 shards.
- With no delay, a checkpoint still takes 19 to 22 s of work in the coordinator, the workers and the stand-in. We did not split that up.
- Back to back, an attempt still waits for the deletes, and for two listings of all checkpoints. That is about 15 s, by count. With `--save-every 1m`, the deletes come between two attempts only if those take under about 45 s.
- Each checkpoint of `--keep-every` adds 36 pages to every listing.
- A restore reads shards of under 1 MiB one after another, and `verify` reads all shards so. Neither was timed at this size.
