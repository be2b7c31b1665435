# Abandoning a Gloo group

## The problem

A worker must leave its all-reduce group whenever a peer dies or freezes, and keep its process. Gloo's calls
block, `abort()` does not wake them, and its destructor joins them. An exception on Gloo's socket thread aborts the
process. All numbers are for PyTorch 2.13 on loopback, on a shared 32-core machine.

## What we do

A thread forms the group, and its caller keeps the time. Collectives are begun without waiting, and Gloo calls us back. When the group
ends, another thread fails the futures, wakes Gloo and runs the destructor. It does not [wait for a half-sent message](chaos.md#threads). At first both threads lived as long as the
group, and the measurements below are from then; [chaos.md](chaos.md#the-growth) says why they went. In 642 like rounds since, with three
members on a busy machine, 1,881 closes took 21 ms at the median, 13 waited out `patience`, and nothing leaked or was printed.

| where Gloo waits | what wakes it |
|---|---|
| for a member's address | our store raises |
| for a member to connect | we connect to our own port, send that member's 8-byte greeting, and leave |
| for an answer to its own connection | we shut that socket down |
| in a collective | a 1 ms receive times out, which makes Gloo drop every connection |
| for the rest of a half-sent message | nothing that Python can reach: it waits out `patience` |

The second and third read Gloo's published address and `/proc/self/fd`, so they depend on Linux and on Gloo's private
format. `pytest tests/test_group.py` fails if that changes.

## Measurements

8,000 rounds in groups of 2, 4 and 8 processes, with sums of 8 kB to 16 MB. A round kills one member, freezes one,
or does neither; everyone else then closes. The time is from `close()` until threads, descriptors and tensors are gone.

| moment | closes | median, by run | worst | waited out `patience` (2 s) |
|---|---|---|---|---|
| after publishing addresses | 5,971 | 13-35 ms | 144 ms | 0 |
| up to 2 ms into connecting | 5,979 | 13-51 ms | 177 ms | 0 |
| in a collective | 5,899 | 15-62 ms | 2.02 s | 10 |
| the frozen member, once thawed | 2,628 | 16-18 ms | 2.02 s | 108 |

We put the slow cases down to half-sent messages from reading Gloo's source: it does not tell their waiters that
the connection closed. They delay only the clean-up. Futures always failed within 26 ms, `close()` took at most
10 ms, and a heartbeat thread that sleeps 2 ms was never silent for more than 28 ms. No thread or descriptor leaked, no
survivor died, and nothing was printed. Memory stayed at 189-190 MB from round 187 to round 1,500 in two longer runs. With
Python's cycle collector off it crept by about 10 kB a round.

Forming took 11 ms for 8 members and 56 ms for 64. A first 1.6 MB all-reduce, by Gloo's ring, took 19 and 137 ms.

## Junk on Gloo's port

Gloo takes any connection that starts with the right number for a member, and counts those numbers from 0.

| sent while forming | stock Gloo | now |
|---|---|---|
| random bytes, HTTP, 2 bytes, silence, 600 resets | harmless | harmless |
| zeros | the group fails | harmless |
| the 64-bit number 1, repeated | the process aborts | harmless |
| the real greetings, then bad headers | the process aborts | **the process aborts** |

We start the count at a random number between 256 and 2,303. That stops accidents, not an attacker, who can try them
all and could also pose as a member. Gloo's traffic is neither authenticated nor encrypted, so it needs a trusted
network. Once formed, stock Gloo survived all of the above, but it still accepts connections, and its source aborts on any
error from `accept`, such as running out of descriptors. So we attach a socket filter that drops every packet, and
nothing connects.

## What failed, and wrong guesses

- Shutting the listener down aborts the process: `accept: Invalid argument`. Hence the filter.
- We expected a "connected to N peer ranks" line, but this version prints none. It does print failures to connect:
  487 lines in 550 rounds. Gloo's stop when `GLOO_DISABLE_CONNECTION_RETRIES` is set. PyTorch's stop only if its C++ log
  level is raised for the whole process, which we do unless the user has set `TORCH_CPP_LOG_LEVEL`.
- The first version stopped waking Gloo once its caller had returned, though the second of two all-reduces could
  still be waiting. It now wakes Gloo once more before the destructor.
- We expected Gloo to leak connections that never send a greeting, and wrote code to close them. It does not.
- Fewer than one round in 1,000 leaked a descriptor, and the bug was ours: `socket.fromfd` leaks its duplicate if
  another thread has just reused the number for a file.
