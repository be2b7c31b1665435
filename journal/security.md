# Keeping attackers out with one shared token

Every host runs the same command, so the only secret is one token, from which we derive the keys for ZeroMQ's CURVE encryption. The usual design also checks each client's key with
ZeroMQ's authentication protocol, ZAP. We keep the server's *public* key secret instead, and attacked our own sockets to see whether that is enough.
No attack got in, so we added no ZAP, but we fixed six ways to stop or split a run. Encryption costs about 1.7 s of processor time for each gigabyte of tensors.

Connections between workers have since [left ZeroMQ](packets.md). This entry still holds for all others.

## Is ZAP needed?

`comm/sockets.py` has no ZAP handler, so it never checks a client's key. That is unusual, and we
had only an argument that it is enough: a client's first command is encrypted to the server's public key.

We sent raw bytes to the listeners (libzmq 4.3.5 with libsodium). `pytest tests/test_security.py` repeats it all.

| attempt | a socket without security | Unbroken's socket |
|---|---|---|
| ZMTP 1.0, with and without a version; ZMTP 2.0 | delivers the message | hangs up |
| NULL; PLAIN | goes on with the handshake | hangs up |
| CURVE with no handshake, with NULL's, or starting at INITIATE | | hangs up |
| HELLO from the points 0 and 1, which make the shared secret zero for any server key | | hangs up |
| keys of another token or another run, at either end | | the handshake fails |
| a recorded session, replayed | | never gets READY |
| a fake server that says any of the above, or replays a real one | | never gets INITIATE; nothing is delivered |
| one bit flipped on the way | | the connection closes; nothing is delivered |

A packet capture holds none of the four keys, nor the token, nor the message.

So we added no ZAP. It would check a second key derived from the same token, at the price of a thread in each
process that every handshake waits for. The argument does rest on libsodium refusing points of low order, so that
has a test. Deriving the keys takes 6.5 ms, which is also about what one guess at the token costs. That does not protect a
weak token, and SECURITY.md asks for a random one.

## What the attacks found

Nothing let an attacker in. The faults below let an attacker stop a run, or split it. Each has a test.

| fault | fix |
|---|---|
| Once a connecting socket is answered with junk, ZeroMQ never reconnects (4 of 4 kinds of junk; after a plain close it does), and a send can then block for ever. A web server on a dead peer's port was enough to lose that address. One flipped bit from the coordinator cut a worker off for good. | We send without blocking, and reconnect ourselves. |
| Two hosts that started together with different tokens each elected a coordinator, and both trained into one store: 2 of 4 tries. | The first host reserves the leadership in etcd: 0 of 4. |
| Idle connections used up a soft limit of 256 descriptors, and the run began to warn. | The host lifts the soft limit to the hard one. |
| An unauthenticated connection could stay open for ZeroMQ's default of 30 s. | The limit is one deadline. |
| A member's ping with a malformed address raised on the receiver's network thread, which ends the worker. | The answer is dropped. |
| A huge port number in `status.json` gave a traceback. | Treated as no answer. |

Not fixed: ZeroMQ has one limit on a frame's size, before the handshake and after. Eight attackers that each sent
59 MiB of a 60 MiB command made the listener grow by 473 MiB. The deadline bounds how long each stays, but nothing bounds how many there are.

A live run with each value of `--exchange` then took 64 kinds of junk and 300 idle connections on every port that answers, with no
eviction, no lost process, and the reference's bits. Gloo's port accepts nothing once its group has formed;
[abandoning-gloo.md](abandoning-gloo.md) has what junk does before that. Fuzzing found nothing in frames, message decoding, manifests or shards.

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

- We expected danger at the listening sockets. The worst fault was in the connecting ones.
- Our first NULL and PLAIN attacks sent the handshake and a message in one go, and were refused. A
  socket with no security at all refused them too, which made the test worthless. The tests now have that socket as a control.
- Our first limit for the idle connections was 128 descriptors. Without the fix that test did fail, but only because
  etcd did not start.
