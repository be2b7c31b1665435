# Work that may be given up

**Problem.** A pause of 3 s, or a stall of `TMPDIR`, [crashed every replica at once](bugs/optional-work-ends-a-worker.md). Five places each had their own thread, queue and timeout,
and all threads were started as vital ones, whose error ends the process.

**Result.** `comm/optional_work.py` runs all such work. It returns a result, an error or "late", counts only time in which the process ran and the work made no progress, and never ends the process.
An error that no fault of the host explains is printed, and fails the simulation, so the rule hides no bug.
We first let the writer of checkpoints survive any number of those. A test showed that such a run then never saves and never ends, so the third in a row ends the worker.

**It deleted** `Spiller`'s thread and queue, `ReadThreads.within`, the futures of `ReadThreads.start` and `side_by_side`, the queue of etcd's name look-up, and two `ThreadPoolExecutor`s, whose `submit` raises if no thread can start but still queues the work.

## Who closes a file

| option | verdict |
|---|---|
| The caller closes it, and the thread catches the error. | The descriptor's number may be reused, so a late write could land in another file. |
| The garbage collector closes it. | A traceback that holds a frame would keep gigabytes on the disk, and a close can block on any thread. |
| **Count extents, readers and writers, and the last one closes it.** | Chosen. `free` may be repeated, at any time. |

## Files for a checkpoint

Each copy of a shard was an open file, so 75 GB needed 4,500. Now an attempt has one file for its own share, and one for its copies of the peers' shares. Those must be freed separately where `TMPDIR` is memory.

We meant to punch a hole for each shard that has been uploaded, and did not: a repeated request may still be reading a mapping of that shard, and would then overwrite the stored one with zeros.
So the own share's room on the disk comes back when all of it is uploaded. The peak is the same, except that two threads can copy one shard at once. The background thread therefore stops when the training thread takes over.

## When threads or files run out

| what is lacking | then |
|---|---|
| A thread for a request, a read or a close | The caller does it. |
| A thread for a copy to the disk | The copy goes to memory, or is left out. A hung disk must not hold the training thread. |
| The thread for a stop's checkpoint | It is started with the worker. |
| Memory for a shard that the disk has not taken | The shard is given up. A peer writes it, or the attempt is aborted. |
| A file, in a task other than an update | The step is tried again, as after an error of the data's store. After 12 deadlines the worker ends, since only a restart frees files that have leaked. |

If the job's own code cannot open a file, that is still an error of the job's, which ends the run after three attempts, with a checkpoint.
We first reported the shortage as a lost message. After ten of those the run gives up a worker's state as out of reach, which cost three replicas a restore.
Our first test set the limit on files to 0. ZeroMQ aborts then, since `poll` refuses more descriptors than the limit. No real shortage does that.
