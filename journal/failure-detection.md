# Failure detection

## The problem

A stalled worker must go within `--deadline`, and a step may be longer than that. So a timeout on the step or on the
all-reduce, which is what PyTorch offers, cannot serve. A heartbeat alone cannot either: a worker whose layer hangs
still answers, and two workers can lose each other while both reach the coordinator.

## What we do

There is one sign for each kind of fault. D is the deadline.

| fault | sign | limit |
|---|---|---|
| crash | its connection closes | at once |
| freeze, cut from the coordinator | no report; they come ten times in D | 0.8 D; reports stop counting when the worker no longer hears the coordinator |
| hung call | its network thread reads the current call from a page of shared memory | 0.97 D |
| cut between workers | each pings the peers that it depends on, and reports those gone quiet | 0.6 D, then 0.2 D to gather complaints |
| lost message | letters are numbered, and pings carry the count | the next letter or ping |

- For cuts we evict the worker with most complaints until none is left. That is the greedy way to a vertex cover, and
  not always the smallest. The worker returns only once it hears the peers that it had lost, so it does not flap.
- The host reads the same page, and so can name a call that crashed its process or holds the GIL. Three strikes at one
  call fail the job.
- Each process counts only the time in which it ran. One that wakes from a freeze blames nobody.

Leases in etcd were the other option. They would put etcd's own failures on every worker; see [rendezvous](rendezvous.md).

## How it is tested

A test's job file wraps one function for each phase (`tests/jobs/traps.py`), so the product has no hooks, and each test
checks that its trap fired. Cuts are routing rules between network namespaces. To repeat the numbers:

    pytest -rA tests/test_{crashes,stalls,cuts,membership,corruption}.py

One run of them with `--deadline 4` and a tiny job, on 18 cores at a load average of about 60:

| fault | times | until evicted |
|---|---|---|
| worker killed, in eight phases | 10 | 12-38 ms |
| worker frozen, in six phases | 6 | 3.01-3.13 s |
| layer that holds the GIL | 1 | 3.02 s |
| hung layer or update | 2 | 3.94-4.00 s |
| host cut off, both ways or one | 6 | 3.09-3.32 s, and back 1.0-1.4 s after the cut healed |
| cut between workers only | 6 | 3.19-3.26 s, and one worker each time |
| host frozen with the coordinator | 1 | 3.13 s |

A hung call has no margin, and cannot have: a call just short of D is allowed, and one of D must be gone. The tests
allow 0.25 s for a coordinator that is run late.

## What the tests found

The core had run once, with no fault. No kill, freeze or cut ever changed a bit. These went wrong:

| symptom | cause | fix |
|---|---|---|
| With one replica, a flipped bit went into the run unnoticed. | The state was hashed before the vote and after the update. A flip between the two got a new, valid hash. | 71a15d0: hash before the update too, which is a third pass over the state in each step |
| A restarted worker idled for the 120 s that the test waited. | It came while the others were loading, and counted as one that the planner had left out. | be6dec1 |
| A call that crashed all workers left the run paused, under `--max-restarts 0`. | They died in one generation, which is one strike. | be6dec1 |
| A worker that could send but not receive went after 4.39 s. | See below. | 0d91739 |
| A run of one worker took 30.8 s to restore with `--deadline 60`. | It gave a holder that it knew to be dead half a deadline to return. | f30f216: 1.6 s |
| On two cores, a healthy worker was evicted three times in a row. | See below. | b734deb |

## Wrong guesses

**A one-way cut silences TCP at once, since it needs acknowledgements.** It sends until its first retransmission
timeout, and reports kept arriving for up to 0.8 s after the cut. The limit on silence was 0.9 D. Half a second less
did not suit short deadlines, so a worker now says when it last heard the coordinator; see [chaos](chaos.md).

**The network thread gets its turn between two calls that hold the GIL.** On an idle machine it does. But it needs the
GIL anew after each ZeroMQ call, and on two busy cores the next layer took it first. Now the training thread waits
before a call while a heartbeat is overdue. Six copies of the test at once on two cores then evicted nobody.

## A crash that its host reports first

On a busy machine, a test in which one call crashes all workers for good hung once: the run paused, and did not fail. We take it that the host's reports came
before the closed connections, so each worker seemed to have others to take over; a transcript shows that this order does it. A slot that will not be restarted now no longer counts among those.
