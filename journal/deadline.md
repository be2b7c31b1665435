# The deadline belongs to the worker

Evictions were late, missing, repeated or false when the coordinator failed too. Each coordinator had its own clocks, and its successor learned only
some names, from the last command that workers had obeyed. We gave the hosts a roster with each worker's silence, and made a coordinator check itself before it reports.

## The roster

The coordinator sends its hosts a `Roster` whenever that changes, in the same message as its events. It lists every worker that is neither leaving nor reported as evicted,
and says since when each silent one has been silent. A host that has lost the coordinator adds its copy to its heartbeats, with the copy's age.
The successor takes the latest copy, and evicts each worker at 0.8 deadlines of its own silence. No clocks need to agree, since only durations travel.

Hosts carry it, and not workers, because commands stop during a long step or a pause, and because a host outlives its workers.

A worker whose time ran out during the election still gets a last chance: 0.7 s after the last of the others arrived. If that would miss the deadline, it gets a quarter of a deadline, or
0.1 s if it was already long silent or only one host is missing. After a vacancy far longer than an election, which means that etcd was away, the workers that were responsive get 0.3 deadlines.

## A failure just before the eviction

A frozen coordinator is replaced after two doubt timeouts of 0.75 s, and only 1 s lies between an eviction and the deadline. Evicting sooner would have broken the promise that a call may
hold the GIL for half a deadline. So a host shortens its doubt timeout as an eviction nears, down to 0.25 s, and the coordinator clears doubts three times as often meanwhile.
With the coordinator frozen 3.7 s into a silence, the eviction came after 6.0 s before, and comes after 4.6 s now.

## A coordinator suspects itself

One that misses half of its workers, and has no word from etcd, cannot tell their fault from its own. It still trains, since a split may do that, but withholds `evicted`.
It reports them if etcd then confirms its claim for three doubt timeouts, in which the other side would have doubted it. It drops them if the workers return.
While etcd stays away, the store is the witness: hosts that had lost this coordinator and had etcd would have elected another, whose status the store would show.
A winner that most workers never reach lets their hosts' doubt stand. Its successor does not do so again, or two small sides would depose each other for ever.

## What is left

**An election takes time.** Two doubt timeouts of 0.25 s, a new process and its first connections take about 0.8 s. Under a deadline of 5 s, a coordinator that freezes or is cut off just before
an eviction therefore makes it late. A large run does not hurry at all, as its hosts could not send heartbeats that often.

**Hosts cannot report in a coordinator's place.** We worked this through, as each host has the roster and a clock. Take a host that last heard of a silent worker, and now hears neither the coordinator nor etcd.
In one history the coordinator has died, and the worker is still frozen. In another the host itself is cut off, and the worker is back and takes part in steps. The host sees the same in both.
To be in time in the first it must report, and that report is false in the second. Telling them apart takes a majority of hosts, which is an election, or a second etcd.
The same argument holds for a coordinator that misses half of its workers while it has neither etcd nor the store.

**Once, or at least once.** A coordinator that was cut off a moment ago still hears most workers within its timeouts, and reports an eviction that only its own host and the store see.
Its successor must report it too, or the other hosts would never hear of it. Conversely, an event that hosts have seen is missing from the history if its coordinator dies before it is written.
