# What cannot be pinned or compared is refused

[Every example is pinned now](example-pins.md), which has ended the count of bytes below.

Examples from a server were pinned by a second load. That missed an image object, a URL that `collate` fetches, an example that asks for the step, a random choice among captions, and all but a million examples.
A deeper hash mends only the first. And five warnings said that a start had gone on although it could not compare something.

| option | result |
|---|---|
| Refuse every load that gets bytes which no file's pin covers, and delete the second load. | It refuses a pool of processes in `collate`, a cache, and any job that holds an idle connection, as after a download from a model hub. |
| Refuse only where the second load is known to fail. | A draw that chooses the data cannot be told from an augmentation, so that is nearly every served data set. |
| **Refuse what comes from outside the job.** | Chosen. The second load stays for caches, pools and declared data, so no pin narrows. It now covers objects too. |

| the loads read from | how it shows | when |
|---|---|---|
| a server | Python's audit event for a connection, also in a forked pool; or a TCP connection that is new or receives bytes, for which a thread looks, since a client in C may close it at once | in every step; at a host's start |
| another program | the audit event, unless the files that it reads have been found or named | at a host's start |
| a file that C opens by a hidden path | the loading thread has read more bytes than its files explain, in two loads | at a host's start |

`Job.unpinned` lifts each refusal, and is no part of the pinned code, so a resume takes it.

## What a start cannot compare

| gap | now |
|---|---|
| A run without pins, or a data set with other numbers, texts or library versions, and no time to load the steps so far | Refused. A moved file or a new comment is no such change, or every edit would stop a large run. |
| Learning rates beyond step 256 of a run that recorded no hash of them | Refused. |
| The search for reads in C failed. | Refused if the loads read bytes that nothing explains. |
| `export` of a fork whose parent is in doubt | Refused. |
| The code of a run of 0.2, and its batches where it recorded no hashes | A limit. An edit that acts only between the recorded samples leaves the same store as no edit, so the only refusal is that of every such run, which must resume as it is. |

## Variables and YAML

A variable that a pass reads is followed through its code, as [a count is](leftovers.md), and may change if it goes only into a log or a sleep. Any other can be declared.
A YAML file is pinned by its parser's events, which keep the lines of a block of text that begin with `#`. Quotes count only around a word that some dialect reads as another type.
