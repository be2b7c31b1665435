# Leaving a blocked Gloo process group without ending the process

When a peer dies or freezes, a worker must leave its torch.distributed process group and keep running, but Gloo has no way to cancel a blocked call.
Gloo's own `abort()` and destructor do not help, and shutting down its listening socket aborts the process. So we wake Gloo in a different way at each
place where it can wait, and clean up on a separate thread. In 8,000 rounds of killing and freezing members, pending calls always failed within 26 ms,
nothing leaked and no survivor died.

## The problem

Gloo's calls block, `abort()` does not wake them, and the group's destructor waits for them. An exception on Gloo's socket thread aborts the
process. All numbers are for PyTorch 2.13 on loopback, on a shared 32-core machine.

## What we do

One thread forms the group, while its caller enforces the timeout. Collectives are asynchronous, and Gloo calls back when they end. When the group
ends, another thread fails the futures, wakes Gloo and runs the destructor. That thread does not [wait for a half-sent message](chaos.md#threads).
The code is in `comm/distributed/group.py`.

At first both threads lived as long as the group, and the measurements below are from that version. [chaos.md](chaos.md#the-growth) says why the threads became short-lived.
We have since run 642 similar rounds, with three members on a busy machine: 1,881 closes took 21 ms at the median, 13 waited for the group's full timeout, and nothing leaked or was printed.

| where Gloo waits | what wakes it |
|---|---|
| for a member's address | our rendezvous store raises an exception |
| for a member to connect | we connect to our own port, send that member's 8-byte greeting, and disconnect |
| for an answer to its own connection | we shut that socket down |
| in a collective | a 1 ms receive times out, which makes Gloo drop every connection |
| for the rest of a half-sent message | nothing that Python can reach: Gloo waits for the group's full timeout |

The second and third methods read Gloo's published address and `/proc/self/fd`, so they depend on Linux and on Gloo's private
address format. `pytest tests/comm/test_group.py` fails if that format changes.

## Measurements

We ran 8,000 rounds in groups of 2, 4 and 8 processes, with all-reduces of 8 kB to 16 MB. A round kills one member, freezes one,
or does neither, and then all other members close the group. The time is from `close()` until the group's threads, file descriptors and tensors are gone.

| moment of the fault | closes | median, by run | worst | waited for the full timeout (2 s) |
|---|---|---|---|---|
| after publishing addresses | 5,971 | 13-35 ms | 144 ms | 0 |
| up to 2 ms into connecting | 5,979 | 13-51 ms | 177 ms | 0 |
| in a collective | 5,899 | 15-62 ms | 2.02 s | 10 |
| the frozen member, once thawed | 2,628 | 16-18 ms | 2.02 s | 108 |

From reading Gloo's source, we attribute the slow cases to half-sent messages: Gloo does not tell a call that waits for such a message that
the connection closed. These cases delay only the clean-up. Futures always failed within 26 ms, `close()` took at most
10 ms, and a heartbeat thread that sleeps 2 ms was never silent for more than 28 ms. No thread or descriptor leaked, no
survivor died, and nothing was printed. Memory stayed at 189-190 MB from round 187 to round 1,500 in two longer runs. With
Python's cycle collector off, memory grew by about 10 kB a round.

Forming a group took 11 ms for 8 members and 56 ms for 64. A first 1.6 MB all-reduce, with Gloo's ring algorithm, took 19 and 137 ms.

## Junk on Gloo's port

Gloo accepts any connection whose first bytes (the greeting) are the number that it expects from a member. It counts those numbers from 0.

| sent while the group forms | stock Gloo | now |
|---|---|---|
| random bytes, HTTP, 2 bytes, silence, 600 resets | harmless | harmless |
| zeros | the group fails | harmless |
| the 64-bit number 1, repeated | the process aborts | harmless |
| the real greetings, then bad headers | the process aborts | **the process aborts** |

We start the count at a random number between 256 and 2,303. That stops accidents. It does not stop an attacker, who can try every number
and could also pose as a member. Gloo's traffic is neither authenticated nor encrypted, so it needs a trusted
network.

Once the group has formed, stock Gloo survived all of the above. But it still accepts connections, and its source aborts on any
error from `accept`, such as running out of descriptors. So we attach a socket filter to the listener that drops every packet, and
nothing can connect.

## What failed, and wrong guesses

- Shutting the listener down aborts the process: `accept: Invalid argument`. That is why we use the filter.
- We expected Gloo to print a "connected to N peer ranks" line, but this version prints none. It does print failures to connect:
  487 lines in 550 rounds. Gloo's own lines stop when `GLOO_DISABLE_CONNECTION_RETRIES` is set. PyTorch's lines stop only if its C++ log
  level is raised for the whole process, which we do unless the user has set `TORCH_CPP_LOG_LEVEL`.
- The first version stopped waking Gloo once its caller had returned, though the second of two all-reduces could
  still be waiting. It now wakes Gloo once more before the destructor.
- We expected Gloo to leak connections that never send a greeting, and wrote code to close them. It does not.
- Fewer than one round in 1,000 leaked a descriptor, and the bug was ours: `socket.fromfd` leaks its duplicate if
  another thread has just reused the number for a file.
