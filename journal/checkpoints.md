# Checkpoints that count completely or not at all

A checkpoint has many writers, any of which can die, and perhaps two coordinators. It must count completely or not at all, load on any layout, and never make
training wait for the store, and damage must be told from a checkpoint that was never finished. To commit one, we considered renaming a folder, a `latest` file, and a
manifest that is created only if absent, and chose the manifest. Each replica writes a share of its stage, which cuts training's wait for a stage of 256 MiB from 327 ms to 46 ms with 8 replicas.
Later sections cover the bugs that we found, and how a store with room for four checkpoints is kept from overflowing.

## Choices

Only the first choice was measured. The others were settled by finding the case that breaks the alternative.

**Who writes, and what training waits for.** Training waits for a copy, since the next update changes the tensors in
place. These figures are from `benchmarks/saves.py` (in the tree until c4676d6), for a stage of 256 MiB, on a Xeon virtual machine that was busy with other work
(load about 60; milliseconds, median of 5, with the range):

| replicas sharing the checkpoint | copy, CPU time (training waits) | hash and write to disk, wall time (it does not) |
|---|---|---|
| 1 | 327 (323 to 343) | 774 (634 to 2214) |
| 2 | 173 (167 to 191) | 364 (315 to 443) |
| 4 | 111 (106 to 119) | 155 (134 to 221) |
| 8 | 46 (43 to 53) | 73 (62 to 88) |

So each replica writes a share. The price is that any writer's death abandons the checkpoint, which starts again at the next
step. After the copy a worker hashes its whole stage once more (33 ms), so that corrupt memory cannot get into a checkpoint.

The copy is made straight into safetensors' bytes. A plain `clone` of the stage takes 144 ms against 327, so cloning
first and serialising in the background would halve the stall. We do not do that: at one checkpoint a minute the stall is 0.5%
with no replicas, and finished bytes can wait on the local disk when memory is short.

**What commits a checkpoint.** Renaming a finished folder does not exist on S3. A stale coordinator can overwrite a `latest` file
with an older step. So the commit is a manifest, created only if absent, after the shards. That alone has a hole: a lost manifest looks
like an unfinished checkpoint, and the run would silently load an older one. An empty receipt file in another folder closes the hole.

**What `verify` believes.** Reading the history alone would check the coordinator against itself. So each worker logs its own evidence:
its hashes before and after every update, the examples that it loaded and its losses. It flushes them every five
seconds and with each checkpoint; a write for each step would make training depend on the store. Missing evidence is
therefore counted, but is not a failure. Two rules had to be looser than they first look:

- A worker that was evicted as corrupt may have logged one wrong hash. Its last record in a generation is left out.
- A coordinator cannot know of a checkpoint that a rival coordinator commits while it loads. So between coordinators that overlap in time,
  a restore must only be as new as the checkpoints reported two minutes earlier. Otherwise it must be as new as every reported checkpoint.
  That excuse [has since been removed](bugs/restore-older-than-a-reported-save.md).

`tests/observe/test_verify.py` tampers with a correct record in 24 ways, among them a changed weight with every checksum
adjusted to match, and each is caught under the right promise. On a checkpoint of 1,304 MiB, `verify` took 1.2 s of CPU and 54 MiB of
memory. `export` of its 435 MiB of weights peaked at 428 MiB, against 305 MiB for a tiny model.

## Bugs found

| bug | how it showed | fix |
|---|---|---|
| A buffer with two names crashed every worker at every checkpoint, for ever: safetensors refuses shared memory. | The test job uses one module twice. | Such a tensor is copied first. |
| Ctrl-C on a `run` that another host had joined saved nothing. It handed over to that host, and took away the etcd that the host needed to elect a coordinator. | Found by reading; the test then stopped at step 82 with no checkpoint. | The coordinator of a `run` saves before it exits. |
| A worker that restarted after the data file was edited trained on the new data. Only Python files and the data set's length were checked. | A test edits the file and kills a worker. | A restarted worker loads an eighth of the sampled examples again. |
| Data drawn from an unseeded generator as the job loaded was different on every worker, and the run finished and verified. | An independent audit. | A worker's first start loads one sampled example again, and the host is refused if it differs. |
| Without `run.json`, any job could start beside the old checkpoints. | Reading. | The missing file is reported as damage. |
| A resume on a slow store could take a lower term than the last run's, and so file its history before the older one. | Reading; not reproduced. | The host reads the term before it stands for election. |
| A worker told to exit during a flush dropped its last evidence. | Reading; not reproduced. | One more flush. |

## A read that never ends

A worker used to read a checkpoint on its training thread. If its mount hung, it went on reporting, obeyed no quiesce, and held up the whole run for ever.
We found that by reading: S3 has timeouts, and so hid it from our tests. Evicting such a worker would not help, since it needs no store once a peer
holds its layers. A time limit on each read would take a slow store for a dead one. So reads now run on another thread, under the watchdog that writes have (`checkpoint/store/timeouts.py`).
After two deadlines without progress, and 10 s at least, the load fails, and more workers of the data-parallel group read at the next attempt. A quiesce ends the wait at once.
An abandoned read is of one shard, so it holds 16 MiB or one tensor. No test hangs a real mount: the tests freeze a real S3 server, and drop its packets.

## More that the simulation cannot see

A review of the I/O code around the state machines looked for calls with no timeout, and for threads that end silently. Each of these has a test that fails without its fix
(`tests/agent/test_host_failures.py`, `tests/checkpoint/test_store_partitions.py`, `tests/agent/test_event_feed.py`).

| what happened | fix |
|---|---|
| A worker that started after an unmount wrote its shards into the empty directory that was left. **The checkpoint was reported, and was incomplete.** Only a process that had seen the mount knew that it had changed. | Workers and coordinators use no directory without `run.json`. |
| A host with its own copy of the directory did the same to every checkpoint. | The coordinator looks for the shards before it commits. If one is missing, and no rival coordinator explains that, the run fails. |
| A coordinator that could not read the store held up a restore for ever. It stepped down only once others had written, and nobody writes then. | It steps down, and another host tries. |
| A silent name server held a call to etcd far beyond its timeout. | The look-up has the timeout too. |
| A coordinator that wakes from a freeze asks etcd whether it has a rival. If that took half a deadline, it seemed to have been frozen again, on every pass of its loop. With `--deadline 2` an eviction took 9.0 s. | It reads its clock after the call. |
| An unexpected error ended the coordinator's storage thread, and with it all checkpoints. | Such an error ends the process. |
| With standard error full or blocked, a vital thread that failed did not end its process. | The process ends, within 3 s. |
| A thread that could not be started ended a host's search for a coordinator. | It counts as etcd being unreachable. |
| A host that filled a gap in its events from a hung store showed no more events, and never exited. | It abandons the read. |

Left as it is:

- ZeroMQ looks up an `--advertise` name on the thread that carries all of a process's messages. In a small script, a silent name server held an
  unrelated message for 9.8 s. Only peers can tell what such a name means, so the docs advise an address.

Fixed later:

- **A stage whose workers all lack the store** attempted its restore again and again, and each attempt on a hung mount left a few threads. It still waits,
  but a worker's reads share 32 threads, and the warning names the checkpoint. The test showed that `status` went on saying that the run had no workers.
- **A `join` whose mount was missing** found no run, and began one of its own. The token alone cannot tell, since runs may share it and an etcd.
  A permanent etcd entry for each DIR would keep out a user who deletes DIR to begin again. So the coordinator's claim in etcd, which ends with the coordinator, has a hash of its `--dir`.
  A host that finds no run, and sees such a claim outlive a lease, waits for its mount. It cannot tell if all hosts start at once.

## Stopping

The worry was a staggered stop: each host hands over to a host that is about to leave, and the coordinator goes first. A
one-off script stopped a cluster of three hosts 76 times, with 1 to 3 stages and 0 to 0.6 s between hosts. In 58 rounds
the signal was SIGTERM or SIGINT, in 12 of them just after the coordinator was killed: every one saved its last step.
In the other 18 it was SIGKILL. `verify` passed before and after every round, and all three runs equalled the reference.

## Room for four

The docs promise that a store needs room for only four checkpoints. [An independent audit](second-audit.md) listed the store twice a second, and saw five checkpoint folders in 31 of 1,380 listings. Its
record shows three cases. It has counts and no paths, so which folder was the fifth is our inference.

| at | what happened |
|---|---|
| 243 s, 1 listing | A coordinator with a wrong clock stepped down during the checkpoint of step 192. Its successor had to leave those shards, since the old coordinator might yet commit them. |
| 399 to 413 s, 28 listings | A writer died 7 s into a checkpoint at 5 Mbit/s. The next checkpoint began at once. The live writers went on uploading to the old one, and the deletes shared the link with both. |
| 425 s, 2 listings | A fourth folder had appeared at 417 s, two checkpoints after the slow stretch and with none under way. We take it for an upload that its client had given up, and that the kernel went on sending. Nothing looked for it until the next commit. |

So cleaning up sooner, which was the first fix, could not be enough. Now a checkpoint waits until the store has room for it.

| option | assessment |
|---|---|
| Start no checkpoint until the store is cleaned up | The saved step would move off `--save-every`. And a coordinator that has lost the store would never see others write, which is how it knows to step down. |
| **Copy at once, and upload on a permit** | Chosen. A writer flushes its evidence and asks for a permit, which shows that it can write and that its last upload has ended. When all writers have asked or are in trouble, the coordinator cleans up, on an idle link. Each shard needs a permit of its own, so a writer that was left out stops after one. |
| A new coordinator deletes its predecessor's shards | The predecessor may be frozen just before writing its manifest. Planted in the simulation, this damages the newest checkpoint. |
| A new coordinator writes a fence, which a committing coordinator reads after writing its manifest | A crash between the two leaves a manifest without shards. |
| **One claim for each checkpoint attempt, created only if absent** | Chosen (`checkpoint/attempts.py`). The committing coordinator's claim holds the manifest, so a successor that comes second can finish the commit. Promise 1, that checkpoints are complete, now rests on that create being atomic, which `test_store.py` tests with concurrent creates on both kinds of store. |

A checkpoint costs one more write, one more clean-up, and a round trip to the coordinator for each shard. After a lost writer or
coordinator it also waits for the uploads that the lost one had in flight: as long again as the live writers needed, and a deadline at most.
Training waits for none of it.

`tests/checkpoint/test_capacity.py` stalls a committing coordinator and two successors between their requests in 2,160 ways, and kills a writer and a
coordinator during checkpoints to a real S3 server at 5 Mbit/s. The simulation's `room` check holds every run to the bound. Its
usual faults did not catch the planted delete without a claim in 3,000 seeds, so the seeds from 8,000,000,000 on delay a commit on purpose.
In a rehearsal of the audit, with 8 hosts on one machine, none of 1,835 listings found five folders, and none of 94 answers of
`status` lacked its loss. A rehearsal has no slow store and no wrong clock, and this one was ended before its final queries.

### A review by someone else

The reviewer read the code for rival coordinators, frozen coordinators, late writes, `--from-save`, `--keep-saves` and a full store. Apart from the
last row, the review found no way to lose a shard of a committed checkpoint, or to commit a wrong one.

| found | what came of it |
|---|---|
| After an outage during a run's only checkpoint, a stop took 2.6 to 10.2 s more (four runs, `--deadline 2`). The wait for a lost writer's uploads counted from a time that the search for other writers renews every deadline, so it ended only by luck. | The wait counts from when a writer was last heard: 0.9 s in all four. |
| The clean-up now comes before every checkpoint, including that of a stop. It reads each kept manifest, and deletes shards one at a time. | Left, and not measured. It matters with thousands of shards on a distant store, or a `--keep-saves` of hundreds. |
| In a directory so full that it takes no empty file, a lost coordinator's checkpoint attempt cannot be abandoned. | Left. One such attempt cannot fill a store that has room for four. |
| `--from-save` removed the claims. A coordinator of the earlier run that was frozen inside its commit could then write a manifest whose shards are gone. | It now empties the claims. A coordinator that is frozen between its claim and its manifest can still write one, and that checkpoint is refused as damaged. The docs say to end the earlier run first. |

A checkpoint after every step costs no more than it did. With 3 workers, a tiny model and a local directory, one was committed every 49, 47 and 31 ms before the permits, and every 46, 45
and 32 ms with them (alternating, on a busy machine). A large run was not measured. There a checkpoint now waits for the slowest worker's evidence before its first shard.

## Left open

An upload that is already in the network cannot be called back, and a frozen writer cannot be waited for. So one shard
for each silent writer may arrive during a later checkpoint, and make a fifth folder until the coordinator's next listing, 0.4 deadlines later.
Only the store could refuse it, by a conditional write that it judges at the upload's end. That was not tried.

Old checkpoints are deleted only after a new one is committed, so a run whose store has room for three and not four never saves again. It
warns. Deleting an older checkpoint to make room would trade a warning for a lost fallback.
