# Keeping strangers out with one token

## The problem

Every host runs the same line, so the only secret is one token. `wire/sockets.py` derives CURVE's keys from it, keeps
the server's *public* key secret, and has no ZAP handler, so it never checks a client's key. That is unusual, and we
had only an argument that it is enough: a client's first command is encrypted to the server's public key.

## Is ZAP needed?

We spoke raw bytes to the listeners (libzmq 4.3.5 with libsodium). `pytest tests/test_security.py` repeats it all.

| attempt | an open socket | ours |
|---|---|---|
| ZMTP 1.0, with and without a version; ZMTP 2.0 | delivers the message | hangs up |
| NULL; PLAIN | goes on with the handshake | hangs up |
| CURVE with no handshake, with NULL's, or starting at INITIATE | | hangs up |
| HELLO from the points 0 and 1, which make the shared secret zero for any server key | | hangs up |
| keys of another token or another run, at either end | | the handshake fails |
| a recorded session, replayed | | never gets READY |
| a fake server that says any of the above, or replays a real one | | never gets INITIATE; nothing is delivered |
| one bit flipped on the way | | the connection closes; nothing is delivered |

A capture holds none of the four keys, nor the token, nor the message.

So we added no ZAP. It would check a second key derived from the same token, at the price of a thread in each
process that every handshake waits for. The argument does rest on libsodium refusing points of low order, so that
has a test. Deriving the keys takes 6.5 ms, which is also about what one guess at the token costs. That saves no
weak token, and SECURITY.md asks for a random one.

## What the attacks found

Nothing let a stranger in. These let one stop a run, or split it. Each has a test.

| fault | fix |
|---|---|
| Once a dialling socket is answered with junk, ZeroMQ never dials again (4 of 4 kinds of junk; after a plain close it does), and a send can then block for ever. A web server on a dead peer's port was enough to lose that address. One flipped bit from the coordinator cut a worker off for good. | Send without blocking, and dial again ourselves. |
| Two hosts that started together with different tokens each elected a coordinator, and both trained into one store: 2 of 4 tries. | The first host reserves the office in etcd: 0 of 4. |
| Idle connections used up a soft limit of 256 descriptors, and the run began to warn. | The host lifts the soft limit to the hard one. |
| A stranger could stay for ZeroMQ's default of 30 s. | One deadline. |
| A member's ping with a malformed address raised on the receiver's network thread, which ends the worker. | The answer is dropped. |
| A huge port number in `status.json` gave a traceback. | Treated as no answer. |

Not fixed: ZeroMQ has one limit on a frame's size, before the handshake and after. Eight strangers that each sent
59 MiB of a 60 MiB command made the listener grow by 473 MiB. The deadline bounds how long, but nothing bounds how many.

A live run under each exchange then took 64 kinds of junk and 300 idle connections on every port that answers, with no
eviction, no lost process, and the reference's bits. Gloo's port is deaf once its group has formed;
`abandoning-gloo.md` has what junk does before that. Fuzzing found nothing in frames, message decoding, manifests or shards.

## What CURVE costs

`benchmarks/curve.py` (in the tree until c4676d6), with the workers' settings for malloc (`MALLOC_TRIM_THRESHOLD_=67108864
MALLOC_MMAP_THRESHOLD_=16777216`). CPU time of both ends together, over loopback, on a Xeon that was busy with other
work. Median and range of 5 rounds, in ns a byte.

| frame | plain | CURVE | extra |
|---|---|---|---|
| 256 B | 36.9 (31.2-41.5) | 48.0 (45.8-50.4) | 11, or 2.8 µs a message |
| 16 KiB | 1.87 (1.85-2.03) | 4.05 (3.92-4.12) | 2.2 |
| 256 KiB | 0.68 (0.56-0.71) | 2.26 (2.11-2.53) | 1.6 |
| 4 MiB | 0.45 (0.44-0.60) | 2.12 (2.00-2.51) | 1.7 |

So a gigabyte of tensors costs about 1.7 s more CPU, shared between its sender and its receiver, and three to five times
what plain ZeroMQ takes. We have not measured its share of a whole step.

## Wrong guesses

- We expected danger at the listeners. The worst fault was in the diallers.
- Our first NULL and PLAIN attacks sent the handshake and a message in one go, and were refused. So they were by a
  socket with no security at all, which made the test worthless. They now have that socket as a control.
- Our first limit for the idle connections was 128 descriptors. Without the fix that test did fail, but only because
  etcd did not start.
