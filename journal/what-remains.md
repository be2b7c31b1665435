# What remains of the wrong answers and losses

The redesign left eight known issues that give a wrong answer or lose work, each with a default that narrows it and an argument that the rest cannot be closed.
An independent reader, who wrote none of the code, checked that each default is built, and tried once to refute each argument. The reader then listed every further limit that the manual and the journal admit.
"Tried" marks what was run. The rest comes from reading the code and its tests.

## The eight

| issue | is the default built? | does the argument hold? |
|---|---|---|
| [late-mount-and-an-emptied-etcd](bugs/late-mount-and-an-emptied-etcd.md) | Yes: a host waits for a mount that `/etc/fstab` or an enabled systemd unit names, and etcd and its note remember the ledger's last entry. Missing folders above DIR are not used as a sign. | Yes for an old copy. For a bare mount point that a script fills, it holds only because `join` makes missing folders. Refusing a `join` whose DIR has no parent would close most such cases, and break `--dir runs/a`. The remainder is so wider than the design's, which named only the old copy. |
| [sampling-misses-rare-faults](bugs/sampling-misses-rare-faults.md) | Yes: the spot checks. So is the optional [`--checks all`](checks-all.md). | Yes for passes and updates. It did not for the all-reduce, which is now checked: see below. |
| [group-on-one-host-shares-a-mistake](bugs/group-on-one-host-shares-a-mistake.md) | Yes, since the reading: a stage on one machine has [a witness](evidence.md#a-stage-on-one-machine) on another. Without the memory for that, one update in 32 is repeated there. | It did not while only the samples were built. What remains is a case of sampling. |
| [finding-lost-in-a-stop-without-the-store](bugs/finding-lost-in-a-stop-without-the-store.md) | Yes: the finding goes to the host's disk, to etcd and to the ledger. | Yes. A checkpoint that waited for the checks of its steps would keep out the one step that was proved wrong, but not the 100 before it. A dead host's checks would then hold up every checkpoint. |
| [finding-of-a-long-silent-host](bugs/finding-of-a-long-silent-host.md) | Yes: four checkpoints, also in a converted run. | It is closed, in that a safe checkpoint is left. That one may be as old as the run's first lost host, and the run now goes back to it by itself if the finding names a machine. |
| [large-data-set-on-a-host-alone](bugs/large-data-set-on-a-host-alone.md) | Yes for files that are opened, mapped or named in `data_files`, and for bulk in memory. | Yes for a server, and for a mount's cache time. Not for the local files that are still not found: see below. |
| [layer-reads-the-clock](bugs/layer-reads-the-clock.md) | Yes: the spot checks stay, and a warning names the numbers that a pass changes. A layer that reads the clock and keeps nothing gets no warning. | Yes. The walk that seals an update could find the clock in a layer's code too, but it cannot tell acting from logging. |
| [count-that-no-trial-reaches](bugs/count-that-no-trial-reaches.md) | Yes: the same warning. | Yes. A count in a file or in a C library is not among the numbers that it names. |

## Three refutations

**A wrong sum had no witness on any number of machines (tried).** In the reduce-scatter, one worker adds up each slice, and the others copy its result. Three machines held one stage, and one of them got
one element of its slice wrong in every step. The run ended with status 0 after 150 steps, without a warning, and `verify` passed. Every step differed from the reference.
11de66a had the same gap. The sum is linear, so closing it does not take half the speed, and [each vote now carries a checksum](evidence.md#the-all-reduce).
That left a worker's accumulation of its own micro-batches, and the rounding of a total to float32, after which the fault of this trial came. [Both now have a witness](checked-sums.md).

**A local file that is not found was not pinned, in silence (tried).** A data set read its rows through `sqlite3.connect(path)`, which opens the file for writing. One row was edited in the third epoch of a live run.
The run ended with status 0, without a warning, and `verify` passed. A starting host now watches for reads in C, and that run stops at the next step (tried).
It still misses the files in the table below, which `data_files` can name.

**An optimizer could escape the seal by accident (tried).** A hook that clips by the norm of all gradients on one device, or of each device's gradients, sees only one layer's, since the stand-ins are on `meta`.
It trained with status 0 and no warning. An optimizer that keeps a count or its momentum in the result of `functools.cache` trained until a spot check failed. 11de66a refused all four jobs before step 1.
Stand-ins now name the real device, and such a cache is refused. The reader's four jobs are refused again (tried).
The seal's further gaps were [closed later](sealed-update.md#gaps-that-were-closed-later): storages, sparse gradients, the environment and runs of format 2. So was [a mean for one size of batch](bugs/mean-for-one-size-of-batch.md).

## Further limits that could give a wrong answer or lose a save

The design's list of what may remain has none of these.

| limit | effect | new since 11de66a? |
|---|---|---|
| A data file is read in C by a path that the data set does not hold, or only for rare examples, or it is a cache that the data set writes. | An edit goes unnoticed in a live run. A resume [loads the steps again](bugs/resume-compares-one-second.md) for up to 5 minutes, and installed packages' files are now pinned. | No. |
| A block or file is edited before its first use. | No wrong answer: [the run equals the reference on the edited data](edited-resumes.md#data-that-is-edited-before-its-first-use). | No. |
| Code, an argument or a file of settings is edited in a way that only a later step shows. | Closed: [the run pins those texts](edited-resumes.md#pinning-what-the-user-wrote). | |
| A host leaves within 32 steps of going wrong, dies while its checker is late, or skips its checks with a warning. | Wrong weights. | No. It is a case of sampling. |
| A layer passes a value on outside its outputs, or acts on an alias, only after the preflight. | Wrong weights. | No. It is a case of a layer that is not a function. |
| A worker that was cut off before a mismatch trains on while the store is away. A barred host is restarted. | Both gave wrong bits, and [are closed](bugs/caught-machine-trains-alone.md) (tried). A bar still ends with its host if the rest of its machine trained on. The machine is then trusted like one that was never caught. | No. |
| The ledger's last entries and its snapshot are lost together, and so are etcd's entry and the hosts' notes. | The run resumes from an older checkpoint. | No. It is a backup that nobody recognises, with every host down. |
| A superseded coordinator freezes between its check of the ledger and one write of its log. | `verify` may fail, or a resume be refused. No checkpoint is touched. | In part: putting a backup back used to retract such writes. |
| A copy is kept in sync all the time, while the original's launch is paused or has no coordinator for 10 s. | [Closed](bugs/synced-copy-joins-the-original.md), unless the sync goes both ways. | No. |
| What etcd and the hosts' notes remembered of a run is dropped by the upgrade. | At the first start, a host with a late mount that no file names may begin a second run. | **Yes**, once. |
| A coordinator of format 1 was frozen or cut off while the run was converted, and wakes. | Closed: [its clean-up no longer reaches a confirmed checkpoint](bugs/older-coordinator-prunes-a-timeline.md) (tried). Its own later checkpoints do not count, and `verify` says so. | |
| Without `--keep-saves`, a store that stays full for 10 s keeps three checkpoints for an hour. | The finding of a long-silent host has no checkpoint but step 0 [only if the store is too small for good](bugs/full-store-drops-the-reserve.md). | No. Three was the default. |
| A whole cluster is frozen for [twelve deadlines](bugs/frozen-cluster-loses-the-run.md) while another host starts. | It loses its unsaved steps, but no save. | Yes. The design names this cost. |
| A launch is paused or has no coordinator for as long, and a larger host that it cannot reach starts. | The same. | No. |
| A fork of a run that only 11de66a has trained cannot compare the layers' code or an own optimizer's first values. [Any other fork does](bugs/fork-ignores-changed-code.md). | It warns. | Yes, with forks. |
| The check of shifted labels skips a loss that does not call `cross_entropy`. | Wrong labels. | No. Nothing was checked before. |
| A replica dies just before its call of `after_update`. | Closed: [the next replica repeats the call](bugs/after-update-is-lost-with-its-replica.md), also in a stop without a coordinator. | |

## Proofs

A proof compares two runs in which a host gets the same answer to every request. It must then act alike in both, and one of the two says how.

**Everything that knew of a checkpoint is lost.** One run saves step 10 and is killed. Another goes on to save step 20, and then loses that entry, the snapshot, the history since step 10, etcd's entry and all notes.
If the checkpoint's files are gone too, the two leave the same bytes everywhere. The first must resume from step 10, so the second does.
If the files are left, they cannot be trusted: a launch that was superseded may have written them with other rates, and only the history could tell.
If the history is left as well, nothing is lost. The start [is refused](details/checkpoints.md#the-ledger), or [completes the commit](bugs/start-deletes-an-unreported-checkpoint.md).

**A network mount hides an edit in its cache.** In one run a data file is edited on the server, and a host's mount still serves the old size, time and bytes. In the other, nothing is edited.
Every request of that host gets the same answer in both. The second run must go on, so the first does.

**A count that only a C library or another process keeps.** Until the layer acts on that count, it gives the same results and makes the same calls as a layer that has no count. That layer must train, so this one does.
