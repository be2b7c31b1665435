# Pinned data

## The problem

One row of a memory-mapped data set was edited in the second epoch of a live run. The run ended with other weights, exit 0 and a passing `verify`.
At 11de66a a starting host compared samples and batches within time limits, and nothing looked at the data after that. On top of it, 700 lines
guessed which values in a batch were marks of a process, and excused them. Each guess had produced a bug of its own.

## The design

A step's vote carries the hash of each file or block that the worker used for it. The coordinator compares those with the run's pins, and the decision carries the new ones.
From there they travel as the step's event does: workers remember them until the store has them, and the storage thread writes them before the history, which it writes before any manifest.
So pins need no protocol of their own, steps do not wait for the store, and no checkpoint counts without them.

## Options

| question | option | outcome |
|---|---|---|
| Which mapped file does a step use? | Pin all that `job()` maps. | A start waits for every shard. |
| | Pin a whole file on first use. | With a shuffle, step 1 uses `global_batch` different shards, so this is nearly the same. |
| | `mprotect` and a handler for SIGSEGV. | Not built. It needs C, and a system call that reads such a page fails instead of faulting. |
| | `mincore`. | Not built. It shows the page cache and not the process, and hides it for a file that the user cannot write. |
| | **Read the page table, and drop what is found.** | Chosen. One `PAGEMAP_SCAN` covers all mappings. |
| How is an edit noticed? | `stat` every file before each vote. | Not built: 10,000 calls in each step, each a request on a network mount. |
| | Hash each used block at every use. | 0.46 ms a block, for ever, and every host reads everything. |
| | **`stat` the used files, and hash only if the stamp is new.** | Chosen. The stamp is in the pin, so hosts that share a file system share the work. |
| Who writes the pins? | Each worker, as it writes its evidence. | The pins of a worker that dies would be lost, although its steps count. |
| Files that `job()` reads into memory | Pin those files. | `job()` also reads configurations with `steps` in them, and credentials. |
| | **Hash what the data sets can reach in memory.** | Chosen. It covers generated data too. Single numbers and paths are left out. |
| A file's name | Its path. | A copy elsewhere would be a new file, and so would go unchecked in silence. |
| | **The first host's path, through pairs of files that both hosts find at their start.** | Chosen. |

## What a stamp cannot see

A write through a mapping sets a file's times only if the page was clean, and on tmpfs not at all after a read. `test_a_write_through_a_mapping_is_found_although_it_sets_no_time` does both.
So a block of a file that changed in the last 40 s, or that is on tmpfs, gets no stamp, and is hashed at each use. A large file that is hashed whole cannot afford that, and is trusted after 2 s.

An edit that is undone between the load and the vote leaves the right hash. The file's time shows it, and the worker then loads its batches again and votes both hashes.

## Wrong guesses

- The page table was first read only before the vote. But rewriting a file truncates it, which empties the table, and so can a lack of memory. It is now also read after each load, if that takes under 1% of the time.
- Reads in C were first left to `data_files`. Independent tests with SQLite, Parquet and safetensors then trained on an edit with no warning, since nothing told the user to name them.
  A start now watches the data set's folders with inotify while a fork loads some batches. inotify does not say who read, so a file must be read in two loads and not in a pause.
- A mapped file was named by its real path, so a link that was repointed looked like a new file. A cache that only the preflight had written looked like data.
  And the cache of Hugging Face's `map` has a hash of its source's path and time in its header, which made a sound copy look edited.
- Any text with a slash and no space was taken for a path, and so fractions and dates in memory were not pinned. Now an absolute one must have a folder that exists, and a relative one a suffix. Asking for its folder too made the hash depend on the working directory.
- Spot checks were forgotten. When all shards were overwritten during a run, the checker read the edit before any worker voted in 2 of 3 runs, and put up to 100 sound steps in doubt.
  A sample now carries its step's pins, and a difference counts only if the checker's files match them.
- Dropping a whole page table's range was unsafe: a mapping may end unnoticed, and the heap may take its place. Each mapping is now confirmed first.
- Data in memory was first compared as a set of hashes that the host had to contain. `TensorDataset(x, x)` then matched `TensorDataset(x, edited)`.
- A module counted as the job's own unless it was under `site-packages`. A library that was installed with `--target` then had all its globals hashed.

## Measurements

Processor time for one worker to load and pin a step of 64 shuffled examples, in one process, as the median of 15 steps. The files were sparse, and the machine was busy. Linux 7.3.

| shards | without pins | already pinned | first use of all 64 |
|---|---|---|---|
| 4 of 1 MiB, mapped | 3.0 ms | 3.3 ms | |
| 10,000 of 1 MiB, mapped | 2.5 ms | 13 ms | 53 ms |
| 10,000 of 100 MiB, mapped | 2.9 ms | 15 ms | 52 ms if cached; 207 ms if not, mostly in the load's own page faults |
| the same, as before Linux 6.7 | 2.9 ms | 118 ms | |
| 10,000 of 100 MiB, mapped for each example | 8.7 ms | 32 ms | 168 ms |
| 10,000 of 1 MiB, opened for each example | 3.2 ms | 4.5 ms | 24 ms |
| 10,000 of 1 MiB, held open | 4.4 ms | 5.3 ms | 21 ms |

A worker's start takes 0.5 s longer with 10,000 shards. The scan reads every page table of the mappings, and Linux frees an empty one only since 6.14. The cost of that on earlier kernels was not measured.

Hugging Face data sets (from disk, shuffled, mapped, in memory), h5py, LMDB, pandas and PyArrow were each loaded twice in one process, and once from a copy. Their files were found, and their memory had the same hashes.

On a quiet machine, a GPT with two blocks of width 32 on four workers had the same bits before and after the first version of the pins. In four alternating runs each, its step took
29.2 to 34.2 ms before (median 32.4) and 31.6 to 36.2 ms after (median 35.1). Timed within a worker, the watch itself then took 0.5 ms of a step with eight loads. The first step came 0.6 s later.
Hashing data in memory takes 0.05 s for a tensor of 1 GiB, 2.9 s for 200,000 pairs of small tensors, and 3.9 s for a million paths with labels. Each process that loads the job pays that.

## A mean beside a count

The check gives the loss every row twice. Comparing values alone would refuse a sum with a large constant, and a last layer that returns its own sum. So it also requires
that each row's gradient is halved. A mean with the count 1 is accepted: it is what gradient accumulation computes, and with `micro_batch=1` a right loss looks just the same.
Contrastive and random terms need [a further trial](bugs/mean-of-unsteady-terms-is-accepted.md).
