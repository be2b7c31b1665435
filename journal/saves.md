# Saves, and how to know that they are whole

## The problem

A save has many writers, any of which can die, and perhaps two coordinators. It must count wholly or not at all, load
on any layout, and never hold training up for the store. Damage must be told from a save that was never finished.

## Choices

Only the first was measured. The others were settled by the case that breaks the alternative.

**Who writes, and what training waits for.** Training waits for a copy, since the next update changes the tensors in
place. `benchmarks/saves.py` (in the tree until c4676d6), for a stage of 256 MiB, on a Xeon virtual machine that was busy with other work
(load about 60; milliseconds, median of 5, with the range):

| replicas sharing the save | copy, CPU time (training waits) | hash and write to disk, wall time (it does not) |
|---|---|---|
| 1 | 327 (323 to 343) | 774 (634 to 2214) |
| 2 | 173 (167 to 191) | 364 (315 to 443) |
| 4 | 111 (106 to 119) | 155 (134 to 221) |
| 8 | 46 (43 to 53) | 73 (62 to 88) |

So each replica writes a share. The price is that any writer's death abandons the save, which starts again at the next
step. After the copy a worker hashes its whole stage once more (33 ms), so that corrupt memory feeds no save.

The copy is made straight into safetensors' bytes. A plain `clone` of the stage takes 144 ms against 327, so cloning
first and serialising in the background would halve the stall. It is not done: at one save a minute the stall is 0.5%
with no replicas, and finished bytes can wait on the local disk when memory is short.

**What makes a save count.** Renaming a finished folder does not exist on S3. A `latest` file can be put back by a stale
coordinator. So it is a manifest, created only if absent, after the shards. That alone has a hole: a lost manifest looks
like an unfinished save, and the run would quietly load an older one. An empty receipt in another folder closes it.

**What `verify` believes.** Reading the history alone would check the coordinator against itself. So each worker logs
its hashes before and after every update, the examples that it loaded and its losses. It flushes them every five
seconds and with each save; a write for each step would put the store in the path of training. Missing evidence is
therefore counted, not condemned. Two rules had to be looser than they first look:

- A worker that was evicted as corrupt may have logged one wrong hash. Its last record in a generation is left out.
- A coordinator cannot know of a save that its rival makes while it loads. Between coordinators that overlap in time,
  only saves reported two minutes earlier bind. Otherwise every save does.

`tests/test_verify.py` tampers with an honest record in 24 ways, among them a changed weight with every checksum
mended, and each is caught under the right promise. On a save of 1,304 MiB, `verify` took 1.2 s of CPU and 54 MiB of
memory. `export` of its 435 MiB of weights peaked at 428 MiB, against 305 MiB for a tiny model.

## Bugs found

| bug | how it showed | fix |
|---|---|---|
| A buffer with two names crashed every worker at every save, for ever: safetensors refuses shared memory. | The test job uses one module twice. | Such a tensor is copied first. |
| Ctrl-C on a `run` that another host had joined saved nothing. It handed over to that host, and took away the etcd that the host needed to elect a coordinator. | Found by reading; the test then stopped at step 82 with no save. | The coordinator of a `run` saves before it goes. |
| A worker that restarted after the data file was edited trained on the new data. Only Python files and the data set's length were checked. | A test edits the file and kills a worker. | A restarted worker loads an eighth of the sampled examples again. |
| Data drawn from an unseeded generator as the job loaded was different on every worker, and the run finished and verified. | An independent audit. | A worker's first start loads one sampled example again, and the host is refused if it differs. |
| Without `run.json`, any job could enrol beside the old saves. | Reading. | It is named as damage. |
| A resume on a slow store could take a lower term than the last run's, and so file its history before the older one. | Reading; not reproduced. | The host reads the term before it stands. |
| A worker told to exit during a flush dropped its last evidence. | Reading; not reproduced. | One more flush. |

## A read that never ends

A worker read a save on its training thread. If its mount hung, it went on reporting, took no halt, and held up the whole run for ever.
We found that by reading: S3 has timeouts, and so hid it from our tests. To evict such a worker would not help, since it needs no store once a peer
holds its layers. A limit on each read would take a slow store for a dead one. So reads now run on another thread, under the watchdog that writes have.
After two deadlines of silence, and 10 s at least, the load fails, and more of the pool read at the next try. A halt ends the wait at once.
What is walked away from is one shard, so it holds 16 MiB or one tensor. No test hangs a real mount: they freeze a real S3 server, and drop its packets.

## More that the simulation cannot see

A review of the shells looked for calls with no bound, and for threads that end quietly. Each of these has a test that fails without its fix
(`tests/test_surroundings.py`, `test_store_cuts.py`, `test_feed.py`).

| what happened | fix |
|---|---|
| A worker that started after an unmount wrote its shards into the empty directory that was left. **The save was reported, and was not whole.** Only a process that had seen the mount knew that it had changed. | Workers and coordinators use no directory without `run.json`. |
| A host with its own copy of the directory did the same to every save. | The coordinator looks for the shards before it seals. If one is not there, and no rival explains that, the run fails. |
| A coordinator that could not read the store held up a restore for ever. It stepped down only once others had written, and nobody writes then. | It steps down, and another host tries. |
| A silent name server held a call to etcd far beyond its timeout. | The look-up has the timeout too. |
| A coordinator that wakes asks etcd for a rival. If that took half a deadline, it seemed to have been frozen again, on every turn. With `--deadline 2` an eviction took 9.0 s. | It reads its clock after the call. |
| An unexpected error ended the coordinator's thread for the store, and with it all saves. | It ends the process. |
| With standard error full or blocked, a vital thread that failed did not end its process. | It does, within 3 s. |
| A thread that could not be started ended a host's search for a coordinator. | It counts as etcd being away. |
| A host that filled a gap in its events from a hung store showed no more of them, and never exited. | It walks away from the read. |

Left as they are:

- ZeroMQ looks up an `--advertise` name on the thread that carries all of a process's messages. In a small script, a silent name server held an
  unrelated message for 9.8 s. Only peers can tell what such a name means, so the docs advise an address.

Mended later:

- **A stage whose workers all lack the store** tried its restore again and again, and each try on a hung mount left a few threads. It still waits,
  but a worker's reads share 32 threads, and the warning names the save. The test showed that `status` went on saying that the run had no workers.
- **A `join` whose mount was missing** found no run, and began one of its own. The token alone cannot tell, since runs may share it and an etcd.
  A lasting entry for each DIR would keep out a user who deletes DIR to begin again. So the coordinator's claim, which dies with it, has a hash of its `--dir`.
  A host that finds no run, and sees such a claim outlive a lease, waits for its mount. It cannot tell if all hosts start at once.

## Stopping

The worry was a staggered stop: each host hands over to one that is about to leave, and the coordinator goes first. A
one-off script stopped a cluster of three hosts 76 times, with 1 to 3 stages and 0 to 0.6 s between hosts. In 58 rounds
the signal was SIGTERM or SIGINT, in 12 of them just after the coordinator was killed: every one saved its last step.
In the other 18 it was SIGKILL. `verify` passed before and after every round, and all three runs equalled the reference.

## Room for four

[An independent audit](second-audit.md) listed the store twice a second, and saw five folders in 31 of 1,380 looks. Its
record shows three cases. It has counts and no paths, so which folder was the fifth is our inference.

| at | what happened |
|---|---|
| 243 s, 1 look | A coordinator with a wrong clock stepped down during the save of step 192. Its successor had to leave those shards, since the other might yet seal them. |
| 399 to 413 s, 28 looks | A writer died 7 s into a save at 5 Mbit/s. The next save began at once. The live writers went on uploading to the old one, and the deletes shared the link with both. |
| 425 s, 2 looks | A fourth folder had appeared at 417 s, two saves after the slow stretch and with none under way. We take it for an upload that its client had given up, and that the kernel went on sending. Nothing looked for it until the next seal. |

So cleaning sooner, which was the first fix, could not be enough. Now a save waits for its room.

| option | verdict |
|---|---|
| Order no save until the store is tidy | The saved step would move off `--save-every`. And a coordinator that has lost the store would never see others write, which is how it knows to step down. |
| **Copy at once, and upload on a permit** | Chosen. A writer flushes its evidence and asks, which shows that it can write and that its last upload has ended. When all have asked or are in trouble, the coordinator tidies, on an idle link. Each shard needs a permit of its own, so a writer that was left out stops after one. |
| A successor deletes its predecessor's shards | The predecessor may be frozen just before its manifest. Planted in the simulation, this damages the newest save. |
| A successor writes a fence, which a sealer reads after its manifest | A crash between the two leaves a manifest without shards. |
| **One claim for each try, created only if absent** | Chosen (`saves/tries.py`). The sealer's claim holds the manifest, so a successor that comes second can finish the seal. Promise 1 now rests on that create being atomic, which `test_store.py` races on both kinds of store. |

A save costs one more write, one more tidying, and a round trip to the coordinator for each shard. After a lost writer or
coordinator it also waits as long again as the live writers needed, a deadline at most, for what the dead had in flight.
Training waits for none of it.

`tests/test_room.py` stalls a sealer and two successors between their requests in 2,160 ways, and kills a writer and a
coordinator during saves to a real S3 server at 5 Mbit/s. The simulation's `room` check holds every run to the bound. Its
usual faults did not catch the unclaimed delete in 3,000 seeds, so the seeds from 8,000,000,000 on hold a seal back on purpose.
In a rehearsal of the audit, with 8 hosts on one machine, none of 1,835 looks found five folders, and none of 94 answers of
`status` lacked its loss. A rehearsal has no slow store and no wrong clock, and this one was ended before its closing questions.

### A review by someone else

It went through rivals, frozen coordinators, late writes, `--from-save`, `--keep-saves` and a full store, by reading. Apart from the
last row, it found no way to lose a shard of a save that counts, or to seal a wrong one.

| found | what came of it |
|---|---|
| After an outage in a run's only save, a stop took 2.6 to 10.2 s more (four runs, `--deadline 2`). The wait for a lost writer's uploads counted from a time that the search for other writers renews every deadline, so it ended only by luck. | It counts from when a writer was last heard: 0.9 s in all four. |
| Tidying is now ahead of every save, a stop's too. It reads each kept manifest, and deletes shards one at a time. | Left, and not measured. It matters with thousands of shards on a far store, or a `--keep-saves` of hundreds. |
| A directory so full that it takes no empty file cannot give up a lost coordinator's try. | Left. One such try cannot fill a store that has room for four. |
| `--from-save` removed the claims. A coordinator of the earlier run that was frozen inside its seal could then write a manifest whose shards are gone. | It now empties them. One that is frozen between its claim and its manifest still can, and that save is refused as damaged. docs/saves.md says to end the earlier run first. |

A save after every step costs no more than it did. With 3 workers, a tiny model and a local directory, one was sealed every 49, 47 and 31 ms before the permits, and every 46, 45
and 32 ms with them (in turns, on a busy machine). A crowd was not measured. There a save now waits for the slowest worker's evidence before its first shard.

## Left open

An upload that is already in the network cannot be called back, and a frozen writer cannot be waited for. So one shard
for each silent writer may land during a later save, and make a fifth folder until the next look, 0.4 deadlines later.
Only the store could refuse it, by a conditional write that it judges at the upload's end. That was not tried.

Old saves go only after a new one is sealed, so a store with room for three saves and not four never saves again. It
warns. Deleting an older save to make room would trade a warning for a lost fallback.
