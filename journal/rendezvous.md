# Rendezvous: electing a coordinator without making steps depend on etcd

Every host runs the same command, at any time. The hosts must agree on one coordinator, and on another when it fails, and whatever helps them do so must not
become a second way for the run to stop. We could have kept a lease for every worker in etcd and watched them over gRPC. Instead etcd holds one record for each run, which hosts
poll over HTTP only when they have lost the coordinator. A killed coordinator is replaced in 0.14-0.49 s, and a healthy run does not notice when etcd is down.

## What we do

**etcd holds one claim for each run:** the coordinator's generation and address, under a lease. The claim is signed with the
run's token, so whoever can write to etcd cannot lead hosts elsewhere. A candidate takes the claim by compare-and-swap.
Workers are not in etcd. With a lease for each worker, a pause of etcd's leader would look like the death of them all.

**Hosts read the claim only when they have lost the coordinator:** its connection closed, or it was silent for 0.15 deadlines.
So a healthy run of any size sends etcd only its coordinator's lease renewals, and does not notice when etcd is down.

**No watches, so no gRPC.** A host without a coordinator polls every 20-60 ms at first, and up to six times slower later. That leaves
five plain calls, which etcd's JSON gateway serves to Python's own HTTP client. A gRPC client would add a compiled
dependency that cannot be carried across a fork, and streams that must be reopened after each of etcd's failovers.

| on loopback, median of 200 | one member | three members |
|---|---|---|
| read the claim | 1.6 ms | 2.2 ms |
| get a lease and take the claim | 5.3 ms | 9.3 ms |

**Nobody waits for the lease of a dead coordinator to expire.** If the coordinator's machine refuses the connection, a host stands for election at once.

**The claim is for speed, not for safety.** The state after step N depends only on N, so two coordinators can waste time
but cannot disagree. A coordinator that cannot reach etcd therefore carries on. A new term is above all terms that were seen in etcd,
in the store and among the workers, so etcd may come back empty.

## Measurements

The table has the time from the fault to the next coordinator's first layout, with `--deadline 4` and a tiny job, on 18 cores at a load average
of about 60. `pytest -rA tests/coordinator/test_{crashes,stalls,partitions,membership}.py` prints these times.

| the coordinator is | times | seconds |
|---|---|---|
| killed during a step or a checkpoint | 10 | 0.14-0.49 |
| killed during recovery from a worker's death | 5 | 0.11-1.07 |
| killed with its host | 1 | 0.86 |
| frozen | 3 | 2.26-2.63 |
| cut off from the other hosts, but not from etcd | 2 | 4.62-4.91 |

etcd grants no lease below about 2 s, which is too long for a short deadline. Since these measurements, a host that
hears nothing marks the claim as doubted, and stands for election if the coordinator does not clear the mark; see [chaos](chaos.md) and [failover](failover.md).

## What the tests found

- **Elections got slower with every death:** 0.14 s for the first, and 16.0 s for the eleventh in a row. The election backoff was
  meant for two hosts that keep taking the leadership from each other. It grew whenever a coordinator had been heard only
  briefly, which is true of a coordinator that dies, and not of one that is challenged. Now only challenges back off (be6dec1).
- **A coordinator that was cut off from all but etcd kept the leadership.** It evicted everyone else and trained with its
  own host's workers, while the majority idled. Its claim now says when it is paused or most workers are silent, and a
  host that cannot reach it may then take over (b9659c2). A coordinator that is elected while cut off has seen nobody go silent,
  and still keeps the leadership.
- **A new coordinator waited a quarter of the deadline for the workers of the dead host:** 1.16 s in all here, and more with
  a longer deadline. It now waits 0.7 s after the last arrival, unless a host says that it has more workers (0d91739).
  That fix was wrong at first. The simulation froze the new coordinator for 0.42 s of that wait, and it evicted a healthy
  host (seed 894). The coordinator's own freezes no longer count towards the wait (080a1fb).
- **A `join` that missed the end of a `run` waited for ever,** since the run's etcd had ended with it. A `join` that started
  later still waited a minute for etcd and was refused. Both now read from the store that the run has ended (`FinishWatcher` in `agent/following/event_feed.py`).
