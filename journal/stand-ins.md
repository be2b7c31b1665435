# Hosts replace their lost relays by themselves

On 497 hosts, the loss of the coordinator and all 16 relays evicted 391 healthy workers, and the next step came after 16 s. The loss of half the hosts with the coordinator cost 18 s, and the halves of a split deposed each other 8 times in 35 s.
All three had one cause: **only a coordinator could make a relay, and only etcd could announce it.** A host without a relay could do nothing but wait for its turn to dial the coordinator, and every judge took that wait for a fault.

The simulation with one core for each host (`tests/simulation/relayed/crowds.py`) shows the same at 500 hosts: 405 false evictions, where the real hosts had 391. So its figures below are worth something, though it has no store, no load on etcd and no time for planning.

## Where the time went

Seconds after the fault, for 500 simulated hosts at `4148adbd`. With a step of 3.5 or 7 s after the layout, that is close to the real hosts' 16 and 18 s.

| | the coordinator and all relays | half, with the coordinator and both spares |
|---|---|---|
| The election | 1.9 | 2.2 |
| Half of the survivors have reported | 10.3 | 3.9 |
| 90%, and all | 10.8, 11.0 | 4.5, 5.3 |
| The layout | 11.2 | 10.3 |
| What they waited for | A sixth dialled in the first turn, and filled the winner's core. It appointed relays at 5.5 s, and listed them at 7 s beside the dead ones. The others read that in etcd by 10 s. | Nothing. With over a quarter missing, the layout waited a deadline after the last arrival, though the missing had been evicted at 4.6 s. |

**The limit** is the eviction, at 4 s: before that, a successor cannot know that half of a run will not come. Then it needs a plan and a step. The hosts' cores were idle for nearly all of the time, so the cure is in how they coordinate.

## The options

| design | why not |
|---|---|
| Successors of the relays, listed in advance | They can be lost too, and the promise is about any set of hosts. |
| The coordinator appoints faster, and orphans poll etcd faster | It is serial: the election, the appointment, the claim and the polls take about 6 s together, and the deadline is 5. |
| Orphans elect relays in etcd, one for each seat | A thousand hosts would poll and write just when the election needs etcd. In a split a seat's holder may be on the other side, and without etcd nothing works. |
| Evict nobody behind a lost relay for a while | Half of the dead are behind lost relays when half of the hosts die. Their events would be late, and no step would come sooner. |
| **The hosts behind a relay know each other, and the eldest survivor stands in** | Chosen, and the only one that we built (`agent/following/siblings.py`). |

It needs neither a coordinator nor etcd, so it runs beside the election. Each side of a split gets relays of its own. And the coordinator's load stays bounded, at one stand-in for each lost relay.
A stand-in runs after 1.1 to 1.6 s. A coordinator lists it like any relay, and its hosts stay with it for three to six deadlines, so that no table moves them during the recovery.

## Evidence

Speed alone is no guarantee, since a first packet can take seconds on a real network. So coordinators and watchers share one rule (`coordinator/regrouping.py`). They report no silence while orphans are still turning up.
Nor do they if most relays are lost, most workers are heard, and no host of some lost relay has been heard: hosts get their relays by lot, so that group is on its way, and not dead. Both end after 1.8 deadlines.
**The price:** if a stand-in is slow to get through, the events of the dead are late by as much.

The same evidence shortens waits. Once each inherited relay has been heard, or a host that has fled from it, a successor waits only until reports stop coming, and not half a deadline. And no layout waits for workers that are all evicted.

## Splits

A host that had lost its coordinator took the table of relays from the claim in etcd. In a split that is the other side's table, so it gave up the relays that it had. It now keeps any relay that still serves it.
A winner of a run with turns also keeps the rank that it claimed until no worker has come for half a deadline. Its count had fallen to 22 of 250 while their reports were waiting to be read.
A coordinator also counts the workers that are changing relays. Without that, the smaller side won while the larger one's hosts moved, and lost again, and among 1,000 hosts that had lost the eldest siblings too, the stand-ins deposed a sound coordinator, which cost a healthy worker. That run now evicts only the lost, by 4.5 s.
We built no backoff after a deposal: with these ranks, no simulated split had a second election.

## The results

Each figure is of one simulated run, in seconds after the fault. The runs before it had passes of 5 s, which can delay a layout, but not beyond 8.3 s.

| fault | 500 hosts, before | 500 hosts | 1,000 hosts |
|---|---|---|---|
| All relays: healthy workers evicted; the lost evicted; the layout | 390; 5.1; none in 12 s | 0; 4.5; 5.6 | 0; 4.4; 6.8 |
| The coordinator and all relays | 405; 4.0; 11.2 | 0; 4.2; 4.8 | 0; 4.3; 7.7 |
| Both spares and all relays, so every watcher | 0; **10.4**; 10.7 | 0; 4.7; 5.5 | 0; **8.5**; 9.2 |
| Both spares and half | 0; 4.6; 10.3 | 0; 4.6; 5.0 | 0; 4.6; 6.2 |
| Both spares, all relays and half | 47; **9.0**; none in 12 s | 0; 4.9; 5.0 | 0; 4.9; 5.8 |
| All relays and seven eighths | 31; 4.0; 8.2 | 0; 4.1; 4.1 | 0; 4.1; 4.1 |
| A split, with all relays on the smaller side: elections; the larger side's layout | 3; 25.9 | 1; 8.1 | 1; [**16.6**](bugs/busy-successor-awaits-the-lost.md) |

The figures for 500 hosts are from just before `86342a68`, and those for 1,000 from about `cf4a62d5`. Among 1,000, the three shuffled splits were ended after 5 s by a check that the coordinator had dropped the silent from its own list, and have not run again.

On 100 real hosts at `86342a68`, with calm steps of 4.9 s, in one run:

| fault | result | target |
|---|---|---|
| The coordinator and all relays | No healthy worker evicted, and the lost within 4.1 s. A new step after 6.1 s. | 12.4 s |
| Half, with the coordinator and the spares | No healthy worker evicted. A new step after 12.5 s, where the rest need 10. | 20 s |
| A split for 35 s | One election, and three steps of 10 s. | |

On 497 real hosts at `2d0d2cdd`, in one run, the loss of the coordinator and all relays was evicted within 4.2 s. A new step came after 10.1 s, where it had been 16 and the target is 10.3.
After the loss of half with the coordinator it came after 16.3 s, where a step of the rest takes 10.7. **A split had two elections and only two new steps, so it misses its target of four.** The second winner was a host without workers, so that election was probably a hand-over.
About 30 evictions in that run hit nine hosts as cut off from their peers, whose new connections timed out. [A stop in a failover](bugs/stop-in-a-large-failover-stalls.md) was slower than before.

**What each change gained.** Stand-ins alone would leave the wait of a deadline before the layout, which is the 5 s of the fourth row. We did not time the other changes singly at 500 hosts.
Among 1,000, dialling further relays one at a time, repeating no eviction and adding no table to a backlog together brought that row's evictions from 5.1 to 4.6 s, and its layout from over 8.5 to 6.0.
Short heartbeats despite late answers then brought the first row's layout from 7.5 to 6.8 s, and ended a backlog that had fed itself.

**What stands in the way** is the coordinator's one core. From its election to its layout of 1,000, packets take 40% of it, full reports 30% and hosts' heartbeats 20%. If no watcher is left, nobody else can evict meanwhile.
And a host that has outlived all its siblings finds a relay only in etcd, or waits for its turn unless its relay closed the connection. So the silent loss of nearly all hosts, with etcd away or with no two siblings left, can still evict a healthy worker.

## What went wrong on the way

- **An outage of 2 s made 191 stand-ins among 300 hosts,** which overran three coordinators. When the network returned, a host's younger sibling was heard before its elder. A host now waits as long again as it had gone unasked.
- That outage had been bad before, with 85 false evictions among 300 hosts. Each host dialled nine relays when the network returned, and the coordinator had struck all relays off its table meanwhile.
  A host now dials more relays only if its network has worked for a while, and a coordinator that hears no other host keeps its table. That outage now evicts nobody.
- A stand-in's relay had no upstream until a coordinator answered, so it told its hosts that it was hopeless, and they dialled in turns after all. It now dials the last coordinator at once, alive or not.
- Any change of relay counted as a flight, so an exchange shortly before the fault vouched for a group that had not been heard. And a new relay that served nobody yet held all events up, since nobody fled from it.

## What it costs

Each host behind a relay keeps two more idle connections, and the eldest three more, with a message every 15 to 20 s. A relay sends its roster when that changes, at most five times in a deadline. Runs of up to 32 hosts are unchanged.
It deleted nothing: the turns stay for a host that has outlived all its siblings.
