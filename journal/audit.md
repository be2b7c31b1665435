# The independent audit

Written from the README, `docs/`, SECURITY.md and `--help`, without reading the source or its tests. The 37 promises,
the recorder, the checker and how to repeat it all are in [tests/audit/](../tests/audit/PROMISES.md).

**Commit a21d29a. No bit was wrong and no save was lost.** One eviction promise was broken, and `status` misleads.

## What was run

16 one-core virtual machines (AMD EPYC) with one worker each, three more for etcd, and one for SeaweedFS and the
observer. `--stages 4 --max-stages 4 --deadline 5 --save-every 10 --arithmetic portable`. The job is a small denoiser
with convolutions, a GRU, dropout, a tied weight and RAdam; 1,009 examples in batches of 94. Its layers burn processor
time, so that a step took 0.42 s (0.76 s after step 1125) and the hosts were about 60% busy. Its state is only 1.1 MB.
The run finished at step 900, and was then raised to 1,400. The reference was made on an Intel Xeon.

| fault | evicted after | longest time without a step |
|---|---|---|
| split in two halves for 28 s, with etcd 1 : 2; both trained, and the run went on from the one in front | 3.9 s | 4.5 s and 6.8 s |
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
| all hosts killed at step 928 | | resumed from 920, the last save |
| the store cut off for 20 s | nobody | 0.5 s |
| etcd cut off for 20 s, and a host killed meanwhile | 0.1 s | 0.9 s |
| 13 hosts killed, the coordinator's among them | **20.7 s** | 21.2 s, paused |
| SIGTERM to every host | | saved step 1125, and resumed from it |
| the coordinator's machine destroyed, and replaced by an empty one that joined | | 4.9 s |

All 22,719 `step` events that the hosts printed equal the reference's. So do the workers' hashes for all 1,400 steps,
the export, and the last save with its optimizer state. All 136 saves were whole when a watcher first saw their
manifests. No surviving worker was restarted. A 950-step reference made on AMD equals one made on Intel.

**Power.** `unbroken run --save-every 2` on two machines, with 8 losses of power each that dropped unsynced writes; one
had a slow disk for the last two. Two of the 16 came during start-up. Every resume began at exactly the last `saved`,
and both runs ended equal to the reference. With `os.fsync` turned into nothing the test failed twice in two tries: once
the directory was gone and the run began at 0 after 22 was saved; once (names flushed by hand) the files were empty, and
the run named the manifest and exited 1.

## Findings

Times are seconds after 1799062400 in `tests/audit/records/cluster.jsonl.xz`.

1. **Dead workers are not evicted while a new coordinator is paused** (promise 20). 13 hosts were killed at 578. Three
   `evicted` came at once and `paused` at 580.8. Those of the other ten came only with the next layout, at 598.6: four
   deadlines late, and never if no host returns. Meanwhile `status` listed 2 workers as missing. One worker was reported twice.
2. **That pause ended late.** The fourth host said `started` at 590.8, the sixteenth at 595.8, and training went on at
   598.6. In three cold starts the first layout came within 3.5 s of the first `started`, before the last. It may be that
   each arrival starts the wait for old workers again.
3. **`status` says `starting` at step 0 while a coordinator is being replaced**: at 265, 306 and 656, with steps 640, 720
   and 1150 saved. At 132 and 580 it gave the step of the last save.
4. **`status` is wrong about who is missing.** A host that was killed at 174 and was working again at 194 stayed missing,
   under its old worker's id, until the coordinator changed at 212. A dead or frozen coordinator's worker was never
   listed (218 to 231, and 313).
5. **A wrong clock stops all saves to S3.** One host an hour off is enough: `RequestTimeTooSkewed`, for as long as it
   lasts (14 s here), though replicas with good clocks hold the same state. The warning says to check the server, the
   bucket and the `AWS_*` variables, but not the clock. The docs do not ask for good clocks.
6. `status --json` says `dead` of a run that trains while its store is away. The docs and its `detail` allow for that.

## Where the checker was wrong

It took the last save in a directory's listing for the newest. It also counted finding 6 as a violation, against
`docs/saves.md`. Both were corrected after the run; no limit was changed.

## What was not checked

Promises 11, 19, 30 and 37 of the list; other schedules, `--exchange torch`, large models, a slow or full store, and etcd
coming back empty. Each fault was made once. Replicas were compared by the hashes that workers wrote, not by their memory.
The destroyed machine's last 15 s of output were lost with it. The loss of power never tears a 4 KiB block, and any fsync
there keeps all creates and renames, so a missing fsync of a folder may go unseen. Eviction of a coordinator's own worker is
held only to the limit of two deadlines without a step.

## What was fixed

| finding | fix |
|---|---|
| 1 | A new coordinator announces the absent as soon as it stops waiting for them, not with its first layout. |
| 2 | The guess was right. Now only the return of a worker that had been in the run prolongs the wait. |
| 3 | A successor writes no status until it has had time to hear the workers, and then says `recovering`. |
| 4 | `missing` follows the `evicted` events, and drops a worker once a new one on its host is in a layout. |
| 5 | The warning and docs/cluster.md name the clock. One host that cannot write still holds up every save. |
