# Uploads and restores over a thin link

## The problem and the limit

A transfer should take at most 1.25 times what its link needs: the shards' bytes, with 66 more for each 1,448, at the link's rate. A request that hangs must still be repeated.
All the time that was lost went into repeats, which shared the link with the requests that they repeated. So the excess of the seconds is that of the bytes.

After [the first fix](bugs/restore-chokes-on-its-own-repeats.md), we took restores for solved. But a read that got on could still have one repeat, which ran until the read ended. And uploads went by their age alone.

## The options

| option | result |
|---|---|
| No repeat for a read that gets on. | Not tried. One connection can trickle by itself, and would then hold up the restore. |
| **Cancel the repeat unless it is twice as fast,** once the first read has had three more chunks. Chunks have 64 KiB, and not 256. | Kept. It is all of the gain for restores. |
| Upload in parts, to see progress. | Not tried: [a killed writer leaves its parts](bugs/killed-uploads-leave-parts-on-s3.md). |
| Sign the request, and send it with another HTTP client. | Not tried. It would need its own TLS, proxies and errors. |
| **Ask the kernel** whether a connection to the server's port has a backlog, and has had more acknowledged. | Kept. It is all of the gain for uploads. S3's client can neither report nor cancel an upload, so one that gets on has no repeat. |

The rule is now one for reads, uploads and listings: a request is repeated when it has not got on for its time limit. That deleted the judging of large uploads by their age.

## Results

`benchmarks/thin_link.py` at 3 Mbit/s, in multiples of the limit. Every run passed `verify` against a reference.

| | limit | `4148adbd` | now |
|---|---|---|---|
| restore of 4 shards of 4 MiB | 47 s | 1.30, 1.07, 1.07 | 1.07, 1.07, 1.03 |
| upload of 8 MiB by each of two workers | 47 s | 2.39, 1.24, 1.20 | 1.04, 1.04, 1.03 |
| restore of ten times the size, by two workers | 468 s | 1.57 | 1.04 |
| upload of the same | 468 s | 1.69 | 1.02 |

For the first two rows, the commits took turns on an idle machine with 32 cores. The other two are one run each, side by side on a busy machine.
The old figures vary with how TCP shares the link. On the busy machine, the tester's script once took 1.9 times its download at `4148adbd`.

## What is left

- An upload that trickles by itself is no longer repeated at its time limit. The client's own timeout ends it after 160 s or more, and it is then retried.
- That timeout also ends a sound upload below about 1 Mbit/s for each writer. It then doubles, so the first shards cost up to twice their time or more.
- The kernel shows nothing if an HTTP proxy has another port, or if a gateway takes the bytes at once. Uploads then go by their age, as before.
