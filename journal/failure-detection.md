# Failure detection: telling dead, stuck and cut-off workers from slow ones

A stalled worker must be evicted within `--deadline`, although a healthy step may take longer than that. So a timeout on the step or on the
all-reduce, which is what PyTorch offers, cannot work. Heartbeats alone cannot either, and leases in etcd would make every worker depend on etcd.
We use a separate signal for each kind of fault. With a deadline of 4 s, crashed workers were evicted within 38 ms, frozen and cut-off ones within 3.32 s, and those with a hung layer within 4.00 s.

## What we do

Heartbeats are not enough because a worker whose layer hangs still sends them, and two workers can lose each other while both reach the coordinator.
In the table, D is the deadline.

| fault | signal | limit |
|---|---|---|
| crash | the worker's connection closes | at once |
| freeze, or cut from the coordinator | no report; reports come ten times in D | 0.8 D; reports stop counting when the worker no longer hears the coordinator |
| hung call | the worker's network thread reads the current call from the watchdog, a page of shared memory | 0.97 D |
| cut between workers | each worker pings the peers that it depends on, and reports those that fall silent | 0.6 D, then 0.2 D to gather complaints |
| lost message | messages are numbered, and pings carry the count | the next message or ping |

- For cuts between workers, we evict the worker with the most complaints until no complaint is left. That is the greedy algorithm for a vertex cover, and
  does not always find the smallest. The worker returns only once it hears the peers that it had lost, so it does not flap.
- The host's agent reads the same page, and so can name a call that crashed its process or holds the GIL. Three failures at the same
  call fail the job.
- Each process counts only the time in which it was itself running. So a process that wakes from a freeze blames nobody.

Leases in etcd were the other option. They would put etcd's own failures on every worker; see [rendezvous](rendezvous.md).

## How it is tested

A test's job file wraps one function for each phase of a step (`tests/jobs/traps.py`), so Unbroken itself needs no test hooks, and each test
checks that its fault was really injected. Cuts are routing rules between network namespaces. To repeat the numbers:

    pytest -rA tests/coordinator/test_{crashes,stalls,partitions,membership}.py tests/worker/test_corruption.py

This is one run of those tests with `--deadline 4` and a tiny job, on 18 cores at a load average of about 60:

| fault | cases | until evicted |
|---|---|---|
| worker killed, in eight phases | 10 | 12-38 ms |
| worker frozen, in six phases | 6 | 3.01-3.13 s |
| layer that holds the GIL | 1 | 3.02 s |
| hung layer or update | 2 | 3.94-4.00 s |
| host cut off, both ways or one | 6 | 3.09-3.32 s, and back 1.0-1.4 s after the cut healed |
| cut between workers only | 6 | 3.19-3.26 s, and only one worker was evicted each time |
| host frozen with the coordinator | 1 | 3.13 s |

A hung call has no margin, and cannot have one: a call just shorter than D is allowed, and a call of D must be evicted. The tests
allow 0.25 s for a coordinator that the operating system schedules late. (Calls have since got [their own timeout](call-timeout.md).)

## What the tests found

Before these tests, the core of the system had run once, with no fault. No kill, freeze or cut ever changed a bit. These things went wrong:

| symptom | cause | fix |
|---|---|---|
| With one replica, a flipped bit went into the run unnoticed. | The state was hashed before the vote and after the update. A flip between the two got a new, valid hash. | 71a15d0: hash before the update too, which is a third pass over the state in each step |
| A restarted worker idled for the 120 s that the test waited. | It arrived while the others were loading, and counted as a worker that the planner had left out. | be6dec1 |
| A call that crashed all workers left the run paused, under `--max-restarts 0`. | They died in one generation, which counted as only one failure. | be6dec1 |
| A worker that could send but not receive was evicted only after 4.39 s. | See below. | 0d91739 |
| A run of one worker took 30.8 s to restore with `--deadline 60`. | The coordinator gave the worker with the state, which it knew to be dead, half a deadline to return. | f30f216: 1.6 s |
| On two cores, a healthy worker was evicted three times in a row. | See below. | b734deb |

## Wrong guesses

**We guessed that a one-way cut silences TCP at once, since TCP needs acknowledgements.** But TCP sends until its first retransmission
timeout, and reports kept arriving for up to 0.8 s after the cut. The limit on silence was 0.9 D. Taking half a second off that limit
did not suit short deadlines, so a worker now says when it last heard the coordinator; see [chaos](chaos.md).

**We guessed that the network thread gets to run between two calls that hold the GIL.** On an idle machine it does. But it needs the
GIL again after each ZeroMQ call, and on two busy cores the next layer took the GIL first. Now the training thread waits
before a call while a heartbeat is overdue. Six copies of the test at once on two cores then evicted nobody.

## A crash that the agent reports first

On a busy machine, a test in which one call crashes all workers permanently hung once: the run paused instead of failing. We infer that the agent's reports of the crashes came
before the closed connections, so each worker seemed to have others that could take over. A scripted scenario shows that this order causes the hang. A worker that will not be restarted now no longer counts as one that can take over.
