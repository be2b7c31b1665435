# Data in detail, at `bbf2f81a`

These passages [left the manual](../manual.md), and are not kept up to date.

## Token shards and mixtures

```python
from unbroken.data import Mixture, TokenShards


def dataset():
    web = TokenShards("s3://corpus/web/*.bin", sequence=2048, dtype="uint16")
    code = TokenShards("/data/code/*.bin", sequence=2048, dtype="uint16")
    return Mixture([web, code], lambda position: (9, 1) if position < 5_000_000 else (1, 1))
```

`TokenShards` gives `(tokens, next_tokens)` from flat files of ids, as `ndarray.tofile` or `examples/make_shards.py` writes them. Use it with `token_loss`, since the targets are shifted.
No window spans two files. On S3, each example is one request, and the usual `AWS_*` variables apply.
While that server is away, the run warns and retries the step. Loading the job waits 90 s for it.

- A pattern means what it does to Python's `glob`, on S3 too: `**` spans folders, and a wildcard passes over names that begin with a dot. A broken link or an unreadable folder is refused.
- A file is refused if it is text, has a known header such as llm.c's or NumPy's, or has ids of 4 bytes while `dtype` has 2.
  A start checks the first bytes of up to 1,024 files on a disk, or about 32 on S3. Each other file is checked before its first use.

`Mixture` takes weights, or a function from the *position*, which is the number of examples so far, to weights.

- Each source gets its share by turns, and not by random draws. It goes through epochs of its own, shuffled by the job's `seed`.
- `history --examples` lists positions. `job.dataset.source_of(position)` gives the source and the index.
- Changing weights are followed to about 0.1%. A change that is undone within 0.1% of the position may be passed over.
- The weights must be valid at each position of the run, and need not be beyond its end.

| a mixture that is | is read |
|---|---|
| a source of the job's mixture | by turns too. Its weights must be constant. |
| `eval_dataset`, or within that | with each example once, whatever the weights |
| within any other data set, such as a `Subset` or a transform | only if its weights are in proportion to its sources' sizes. Otherwise it is refused: wrap or split its sources instead. |

## The run pins its data

A *pin* is a hash of some data's contents. It is recorded before a step that uses the data counts. If the data is then edited, during the run or
before a resume, the run exits 2 and names the file. If only some hosts' copies differ, those hosts exit and the others go on.
A copy may have any path and any modification time. To train on other data on purpose, fork the run with `--init-from`.

| the data set reads | what is pinned | when |
|---|---|---|
| a mapped file: `numpy.memmap`, `numpy.load(mmap_mode="r")`, `torch.load(mmap=True)`, safetensors, Arrow | each block of 2 MiB | when a load first touches it |
| `TokenShards` on a disk | the files' sizes, and each block of 2 MiB | at the start, and when a load first reads the block |
| `TokenShards` on S3 | each object's size and ETag, which a copy must keep | at the start |
| a file that it opens in Python, or keeps open for reading | the whole file | when a load first uses it |
| a file that a library reads in C, as for Parquet, SQLite or `cv2.imread` | the whole file | likewise |
| a file that `data_files` names | the whole file | likewise |
| what `job()` has read into memory or generated | every array, long text and long container that the data sets and `collate` can reach | when a process loads the job |
| a file that `job()` reads | the whole file, up to 256 MiB in all, or for a small file of settings such as YAML or JSON, [its text](checkpoints.md#what-a-resume-may-change) | likewise |
| a server, another process or a cache | a second load of each example, with a fixed seed, for up to a million examples | when a step first uses the example |
| a file that it looks for in vain, or a folder that it lists | that the file is absent, or the names | when a load first looks |

The first host also pins as many files as it can hash in 1 s, and the first epoch's batches if they load within 5 s (0.5 s for data that is in memory or mapped). So all of a small data set is
pinned from the start, and a start on terabytes waits for none of it. Hosts that share a file system read a block only once between them.
The pins are in the run's `pins/`. They reach it before the history and the checkpoint of their step, and steps do not wait for that.

These are not pinned, unless `data_files` names them: imported modules, `/proc`, `/sys`, `/dev`, the host's locales, certificates and network settings, credentials in
`~/.aws`, `~/.config` and `/run/secrets`, temporary files, the names in a folder that every load lists without reading from it, and any cache or log that the data set writes from Python.

A file that a layer or the loss opens in Python is pinned too, by its path, size and first 256 MiB. That leaves out files under `.cache`, `.local` or an installed package, those that the job writes or that are made during the run,
and texts of up to 16 KiB that are edited during it.

Two fields of `Job` take files, folders or glob patterns:

| field | name in it |
|---|---|
| `data_files` | Files that cannot be found. To find reads in C or by another process, a starting host loads a few batches and watches the folders whose paths the data set holds. So it misses a path that is taken from the environment in each load, links into other folders, and a kind of file that only rare examples read. `reference` does not look for such reads. |
| `unpinned_files` | Files that the data set reads and that may change without changing an example, such as a cache that another program or a library in C fills. Also files that another program both writes and reads beside shards that are read in C, with the same suffix. |

## Batches must be equal

Two hosts load every micro-batch and compare their hashes. The hash covers every byte, and of an object all that `pickle` would store.
The history has each step's hash. Unless it has compared all of its data with the pins, a starting host loads the latest steps again for 1 s. With `--from-save` it always does, for 60 s.

It loads all of them again, if that takes under 5 minutes, when a file of code, a library, a path or a setting that the data set holds has changed, or the data set reads something that is not pinned.
If it has no time for that, a new path must lead to the run's files, and a new `steps` must leave the data set's numbers alone. A host that joins a live run does not wait, since other hosts load its batches too.

| what happens | what to do |
|---|---|
| A batch has a rank, a folder, a time or a process id in it, and is refused. | Drop it in `collate`, or leave it out of the object's `__getstate__`. |
| A layer caches something in an object of the data set, and later batches differ. | Give the layer a copy in `collate`, or leave the cache out of `__getstate__`. |
| An array of the data set differs each time the job is loaded, and is refused. | Seed its generator. Make a buffer with `zeros`, and not with `empty`. |
| `collate` pads in `torch.empty`. | Nothing. The workers load into zeroed memory, which takes about 1 ms for each micro-batch. |
| The job fails on a bad example. | Mend it, and start the run again. That host first loads every step so far, and is refused if one has changed. Its copy then becomes the run's. |
| You have changed data that no step has used, and the start is refused. | Fork the run. Or stop it and delete `pins/`: the next start compares the latest steps for 60 s, and pins anew. |

A run from before pins gets them at its next start, in the same way.

## Limits

- **Data from a server** other than through `TokenShards` is loaded twice, to pin it. The pin covers an example's arrays, numbers and texts under one seed, unless it calls `current_step()`. Beyond a million examples, only a sample is pinned. All batches are compared between hosts, and as a host starts.
  A host that has no time to compare them all warns.
- **Data counts as it is at its first use.** If you edit a block before the run has pinned it, every step has the bits of a run that began with that edit.
- **A network mount** may show an edit late, by the time for which it caches a file's attributes: up to 60 s by default on NFS. A file whose size, times
  and inode are unchanged is not read again.
- **A file that is not mapped** is hashed whole before its first step. With one of a terabyte, or with large shards that each step reads at random, that takes long.
- **Before Linux 6.14**, finding the touched pages gets slower as a worker touches more of its mapped files. See [the measurements](../pinned-data.md).
  In a sandbox without `/proc/self/pagemap`, every step counts all mapped blocks as used.
- The coordinator keeps about 250 bytes for each pin, which is 130 MB for a mapped terabyte.

