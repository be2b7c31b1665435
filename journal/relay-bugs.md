# What a review of the relays found

Someone who had not written the relays (d947b82) read them, and then [simulated them](simulation.md) around the real code.
For that, `Reception` and `Tether` came out of the two shells, and `Relay` and `Liaison` were parted from their threads.

## Mended

| bug | found by | mend |
|---|---|---|
| **One lost relay evicted healthy workers.** Now and then a host greets its second relay, and events then come that way. If the first was lost just then, those events hid the silence, and the host never moved. | simulation | Only answers by the way taken count. |
| **A late eviction, and a false one.** A worker's last report lay behind a cut between its relay and the coordinator. When the cut healed, the frozen worker looked alive, and a peer that complained of it was evicted. | reading, then simulation | A bundle carries the coordinator's time. One that is older than others, or than the last time that it had read all (seed 6000001330), adds its age to the worker's deafness. |
| **In a crowd, the worker on a dead coordinator's host was evicted** (seed 6000002599). That host has no relay to tell it of the successor, and waited its turn to ask etcd. | simulation | It asks as early as a relay. |
| **A killed coordinator and a frozen relay together evicted that relay's group** (seed 6000001034). The successor gave up on them just before they doubted the relay. | simulation | A host greets a new second relay at once, and doubts the first sooner when the second has found a coordinator. |
| After a failover in the last save, the successor left before a crowd had found it, so more were elected (seed 6000001699). | simulation | It waits for as many hosts as there were. |
| Hosts left a starved relay, and went back at its next answer. | simulation | A host stays with the relay that works. |
| **A host that lost both relays missed `finished`,** in 6 of 200 such runs, and elected a coordinator to learn of it. The old one waited for half a deadline, and the host goes straight after about as long. It also forgot a host as soon as it sent to a route that had gone with a relay. | simulation; reading | With relays it waits for 0.8, keeps such hosts, and appoints no relays after the end. |
| A host that had just closed its line to a former relay was taken for gone, and could miss `finished` too. | simulation | The coordinator remembers two routes for each host. |
| **SIGTERM to all hosts ended every relay,** so that all dialled the coordinator during the last save. | reading | A relay that is stopping stays listed until another runs. |
| A relay that was replaced cut off those that had yet to hear of it: 32 workers were set aside in 41 runs. | reading, then simulation | It serves them until they go. None in the same runs. |
| A newcomer's workers dialled the coordinator before their relay, against the code's intent. | simulation | The host waits for its relays for 0.18 of a deadline. |
| A relay's short pause and its hold added up, to just over the deadline in the worst case. | reading | The hold counts from its last turn. |
| After a move, a worker's silence counted on until its next heartbeat. | reading | It reports as soon as it hears the coordinator. |
| A stopping host stood for election just after `finished`. A signal inside a hook of `fork` printed a traceback. | simulation; storm | Neither is the relays' doing, and both are mended. |

We found no way in for a stranger: a relay listens with the coordinator's keys and limits. We found no leak.

## Planted bugs

Each was tried in 24 runs with the fault that it needs.

| bug | check | runs that caught it |
|---|---|---|
| a dead relay's workers are taken for dead | `healthy` | 16 |
| a host never leaves its relay | `healthy` | 18 |
| a held-up report counts as fresh | `deadline` | 6 |
| events in a lost relay are not repeated | `events` | 16 |
| the end waits for no host | `end` | 2 |

A sixth, that a host never doubts its relay, was caught in none of 40. It did no harm, since such a host still goes straight in time.

## The storm

`make storm` ends with eight more runs, seeds 1000 to 1007, on 9 or 12 hosts with `--fan-in` 2 or 3. `--faults 0 --seeds 0` plays only those.

| pass | runs | result |
|---|---|---|
| first, beside a crowd of 1,000 on the same machine | 4, then stopped | All failed. Three on descriptors: two hosts, and a worker that gained 10. Seed 1002 had the traceback above, and a wait of 1.40 s where 1.10 are allowed. |
| second | 1, then stopped | A host gained 10 descriptors. |
| third, with [relays watched as a role of their own](changed-tests.md#relays-and-the-farewell) | 8 | All passed: 727 faults, and at most 0.95 s of waiting, or 2.49 s with a new coordinator. It came before the mends of seeds 6000001034 and later. |

**Two of those failures are not mended, and may come back.** A worker's descriptors follow its peers, from 33 to 72 with 9 hosts, which
is [a known weakness of the check](chaos.md#still-open). And the late wait was for a host that was cut off 0.17 s after the coordinator's host got SIGTERM.
A successor evicted it, but a layout had come between, so `chaos` did not allow for a failover.

## A wrong guess

A starved relay cost healthy workers their places in 9 of 102 runs, and we blamed the going back. But the model's handshake was too harsh:
it needed the relay to be running at the very moment of a dial. With that and the other mends, none of 100 fails even if hosts go back.

## Late evictions under faults that pile up

The first 3,000 runs with relays had four (at 01bc305).

- **Seeds 6000000566 and 6000001246.** A worker froze while its last reports lay behind a cut. They arrived when that healed, and counted
  as fresh. A straight connection had the same hole. Now each `Ping` has the coordinator's time, reports send it back, and a worker whose
  stamp is 0.97 deadlines old is evicted. A bundle's own time stays, since it also keeps such a worker from being taken back or counted as a witness.
- **Seed 6000000444.** Two cuts had a gap of 45 ms between them, in which the worker's host did get an answer. The check looks every 50 ms and took them for
  one. We left the check as it is. The stamps change what each seed draws, so that seed is now another run.
- **Seed 6000002686** was the first kind again, as a replay at 01bc305 showed: reports made from 11.9 s on arrived at 15.8 s, and counted as fresh.

The next 3,000 had two failures of other kinds, which are in [changed-tests.md](changed-tests.md).

## Still open

- A host tells of a crash in the job's code once. If its relay is lost just then, the crash does not count against the job.
- The simulation has no cost for a packet or a handshake, so it says nothing of a swamped coordinator.
