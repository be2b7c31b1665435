# Bugs that a review and a simulation found in the relays

In a large run, hosts reach the coordinator through [relays](relays.md), other hosts that batch their messages. A relay is one more thing that can fail, and its
failure must not get a healthy worker evicted or hide a dead one. Someone who had not written the relays (d947b82) read the code, and then [simulated](simulation.md) it under
faults. That found the bugs below, most of them wrong or late evictions, and all in the first table are fixed. Eight fault-injection runs with real processes then passed, with 727 faults.

To let the simulation run the real code, the coordinator's `Dispatcher` and the worker's `CoordinatorConnection` were separated from their I/O loops, and `Relay` and `CoordinatorClient` from their threads.

## Fixed

| bug | found by | fix |
|---|---|---|
| **One lost relay evicted healthy workers.** Now and then a host greets its second relay, and events then arrive by that route. If the first relay was lost just then, those events hid its silence, and the host never switched. | simulation | Only answers on the route in use count. |
| **A late eviction, and a false one.** A worker's last report was held up by a network cut between its relay and the coordinator. When the cut healed, the frozen worker looked alive, and a peer that complained of it was evicted. | reading, then simulation | A batch of messages carries the coordinator's time. If a batch is older than others, or than the last time that the coordinator had read all its input (seed 6000001330), its age counts as time in which the worker has not heard the coordinator. |
| **In a large run, the worker on a dead coordinator's host was evicted** (seed 6000002599). That host has no relay to tell it of the new coordinator, and waited out its backoff before asking etcd. | simulation | It asks as early as a relay does. |
| **A killed coordinator and a frozen relay together evicted that relay's hosts** (seed 6000001034). The new coordinator gave up on them just before they suspected the relay. | simulation | A host greets a new second relay at once, and suspects the first sooner when the second has found a coordinator. |
| After a failover during the last checkpoint, the new coordinator exited before all hosts of a large run had found it, so more coordinators were elected (seed 6000001699). | simulation | It waits for as many hosts as there were. |
| Hosts left a relay that was starved of processor time, and went back at its next answer. | simulation | A host stays with the relay that works. |
| **A host that lost both relays missed `finished`,** in 6 of 200 such runs, and elected a coordinator to learn of it. The old coordinator waited for half a deadline, and the host connects directly after about as long. The coordinator also forgot a host as soon as it sent to a route that had gone with a relay. | simulation; reading | With relays the coordinator waits for 0.8 deadlines, remembers such hosts, and appoints no relays after the end. |
| A host that had just closed its connection to a former relay was taken for gone, and could miss `finished` too. | simulation | The coordinator remembers two routes for each host. |
| **SIGTERM to all hosts ended every relay,** so that all hosts connected to the coordinator during the last checkpoint. | reading | A relay that is stopping stays listed until another runs. |
| A relay that was replaced cut off the hosts that had yet to hear of the change: 32 workers were suspected in 41 runs. | reading, then simulation | The old relay serves them until they leave. No worker was suspected in the same runs. |
| A new host's workers connected to the coordinator before their relay, against the code's intent. | simulation | The host waits for its relays for 0.18 of a deadline. |
| A short pause of a relay and the time for which it holds messages added up, to just over the deadline in the worst case. | reading | The holding time counts from the last pass of the relay's loop. |
| After a change of route, a worker still counted as silent until its next heartbeat. | reading | It reports as soon as it hears the coordinator. |
| A stopping host stood for election just after `finished`. A signal inside a hook of `fork` printed a traceback. | simulation; storm | Neither was caused by the relays, and both are fixed. |

We found no way in for an attacker without the token: a relay listens with the coordinator's keys and limits. We found no leak.

## Planted bugs

Each bug was planted alone and tried in 24 runs with the fault that it needs.

| bug | check | runs that caught it |
|---|---|---|
| a dead relay's workers are taken for dead | `healthy` | 16 |
| a host never leaves its relay | `healthy` | 18 |
| a held-up report counts as fresh | `deadline` | 6 |
| events in a lost relay are not repeated | `events` | 16 |
| the coordinator waits for no host at the end | `end` | 2 |

A sixth bug, that a host never suspects its relay, was caught in none of 40 runs. It did no harm, since such a host still connects directly in time.

## The storm

`make storm`, the long fault test with real processes, ends with eight more runs, seeds 1000 to 1007, on 9 or 12 hosts with `--fan-in` 2 or 3. `--faults 0 --seeds 0` plays only those.

| series | runs | result |
|---|---|---|
| first, beside a run of 1,000 workers on the same machine | 4, then stopped | All failed. Three failed the check for leaked file descriptors: two hosts, and a worker that gained 10. Seed 1002 had the traceback above, and a wait of 1.40 s where 1.10 are allowed. |
| second | 1, then stopped | A host gained 10 descriptors. |
| third, with [relays watched as a role of their own](changed-tests.md#relays-and-the-farewell) | 8 | All passed: 727 faults, and at most 0.95 s of waiting, or 2.49 s with a new coordinator. It came before the fixes for seeds 6000001034 and later. |

**Two of those failures are not fixed, and may come back.** A worker's descriptors grow with its number of peers, from 33 to 72 with 9 hosts, which
is [a known weakness of the check](chaos.md#still-open). And the long wait was for a host that was cut off 0.17 s after the coordinator's host got SIGTERM.
A new coordinator evicted it, but a layout had come in between, so `chaos` did not allow the extra time for a failover.

## A wrong guess

A starved relay cost healthy workers their places in 9 of 102 runs, and we blamed the hosts' going back to that relay. But the simulated handshake was too harsh:
it needed the relay to be running at the very moment of the connection attempt. With that and the other fixes, none of 100 runs fails even if hosts go back.

## Late evictions under faults that pile up

The first 3,000 simulated runs with relays had four late evictions (at 01bc305).

- **Seeds 6000000566 and 6000001246.** A worker froze while a network cut held up its last reports. They arrived when the cut healed, and counted
  as fresh. A direct connection had the same hole. Now each `Ping` carries the coordinator's time, reports send that timestamp back, and a worker whose
  timestamp is 0.97 deadlines old is evicted. A batch keeps its own time too, since that also keeps such a worker from being taken back or counted as a witness.
- **Seed 6000000444.** Two cuts had a gap of 45 ms between them, in which the worker's host did get an answer. The check looks every 50 ms and took them for
  one cut. We left the check as it is. The timestamps change what each seed draws, so that seed is now another run.
- **Seed 6000002686** was the first kind again, as a replay at 01bc305 showed: reports made from 11.9 s on arrived at 15.8 s, and counted as fresh.

The next 3,000 had two failures of other kinds, which are in [changed-tests.md](changed-tests.md).

## Still open

- A host reports a crash in the job's code only once. If its relay is lost just then, the crash does not count against the job.
- The simulation has no cost for a packet or a handshake, so it says nothing about an overloaded coordinator.
