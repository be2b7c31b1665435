# What a data set returns is always pinned

[Pins of files](pinned-data.md) need to know the files. For reads in C, a trial at the start counted bytes and watched folders, and then chose between pinning the examples, refusing the job and doing nothing.
It [chose wrongly in both directions](bugs/edit-that-no-detector-sees.md). Now every example gets a pin, beside the pins of files.

An example's pin is its hash when it is loaded as in step 1 with one fixed seed.

| question | option | outcome |
|---|---|---|
| How to get that hash? | Load every example twice, as before. | Not kept. It doubles the requests to S3, and the decoding. |
| | Store the position of the first use, and load again only on a difference. | Not built. A worker remembers only 250,000 pins, and so cannot always tell a first use. |
| | **Take the step's own load, unless it has drawn or asked for the step.** | Chosen. The generators are compared with a new seeding, unless the hash is the known pin. |
| An example takes the seed itself, or has uninitialised padding. | **A start loads 16 examples under two seeds.** | If one differs without a draw, all are loaded twice. |
| Objects within examples | **Hash a second copy.** | Hashing makes an image decode itself, which `collate` could notice. Paths do not count. If two processes differ, only the rest of the example is pinned. |
| `collate` writes into examples that the data set keeps, or they share a tokenizer with a cache. | **Leave out what two loads share.** | The first version stopped such a job in its second epoch, as an independent tester found. The second gave stored examples [no pins](bugs/stored-examples-get-no-pins.md). |
| | Give `collate` copies. | Not built. A `collate` that appends to a row would then differ from the plain loop in silence. |
| | Pin what `collate` leaves, or remember its hashes. | Not built. The first fails if it pads by the batch, and the second if the data set fills the row anew. |
| | **Pin a stored example until `collate` has changed that very container.** | Chosen. |
| `collate` reads the files. | Pin a lone example's batch. | It had hung a `collate` that searches for a partner. |
| | **A path within an example pins that file.** | Chosen. |

A checker that gets another example than the pinned one takes that for an edit, and blames nobody. Once every example had a pin, that hid a data set whose examples depend on what it loaded before: in the first epoch the wrong load is itself the pin.
`test_a_job_that_becomes_inexact_is_stopped_within_100_steps` caught it. So on a worker's own host, only an earlier step's pin excuses a difference. Another host may have another copy of the data, and is excused as before.
A job with `unpinned=["examples"]` was excused too, [and no longer is](bugs/served-examples-depend-on-the-past.md).

## What the rule deleted

The count of the bytes that the data set reads, with its allowances for buffers and rereads; the refusal of a data set that reads hidden files or runs a program; and `DataPlan.pins_examples`, with the three rules that set it.

The plan was to delete the watch on folders too. It stays, and can now only add pins. It alone covers a `collate` that opens files in C by an index, an edit before an example's first read, and the examples outside the sample.

## What remains

- Of more than a million examples, a fixed sample of a million is pinned. An example that draws is pinned by one draw, and one that asks for the step by step 1. The rest depends on the pins of files.
- An object that the data set keeps is pinned by its own arrays. Its other attributes may be times or caches, and depend on the pins of memory and of files.
- We first dropped the count for `collate` too, and an independent reader objected: a job that had been refused was now unpinned. So a `collate` that reads over 32 bytes in C, from no file that is known, is refused again. One that also opens a file in Python passes, as it did.

## Cost

Processor time to load and pin one of 4,096 pairs of small tensors, in one process, in three alternating runs on a busy machine:

| | first epoch | later epochs |
|---|---|---|
| without pins of examples | 18 to 23 µs | 16 to 22 µs |
| first version | 83 to 96 µs | 30 to 71 µs |
| with Python's next draw in place of its state | 46 to 61 µs | 35 to 70 µs |

With the first version, two workers on three cores of an overloaded machine had the same bits, and these median steps in three alternating runs:

| job | before | after |
|---|---|---|
| 64 examples, width 512, first epoch | 74 to 87 ms | 80 to 114 ms |
| 1,024 examples, width 64, first epoch | 102 to 141 ms | 209 to 285 ms |
| the same, later epochs | 83 to 116 ms | 91 to 113 ms |

Later, with 16,384 pairs and the same method, a load took 15 to 24 µs without pins, 35 to 56 µs in the first epoch and 22 to 33 µs in the second. A shortcut for tuples was within that noise.
The first epoch's excess is the test for a draw, which seeds three generators and reads their states twice. That and the hash are what stand in the way. Nobody has timed whole steps on an idle machine.

So a job that does little else than load is up to twice as slow in its first epoch. In that epoch each decision also carries [15 bytes for each new pin](bugs/pins-swell-a-large-run-s-messages.md).
