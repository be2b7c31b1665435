# The deadline belongs to the worker

Evictions were late, missing, repeated or false when the coordinator failed too. Each coordinator had its own clocks, and its successor learned only
some names, from the last command that workers had obeyed. We gave the hosts a roster with each worker's silence, and made a coordinator check itself before it reports.

[The watchers](watchers.md) have since replaced the roster and the hurried elections. 8afb2cf still has them.

## The roster

The coordinator sends its hosts a `Roster` whenever that changes, in the same message as its events. It lists every worker that is neither leaving nor reported as evicted,
and says since when each silent one has been silent. A host that has lost the coordinator adds its copy to its heartbeats, with the copy's age.
The successor takes the latest copy, and evicts each worker at 0.8 deadlines of its own silence. No clocks need to agree, since only durations travel.

Hosts carry it, and not workers, because commands stop during a long step or a pause, and because a host outlives its workers.

After a slow election, a worker that was responsive gets [a little longer](bugs/hiccup-at-the-end-of-an-election.md), unless its peers have long missed it.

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

A coordinator that lacks etcd says so in its roster. Its hosts then [watch etcd in its place](bugs/winner-reports-a-rival-s-workers.md), or a winner would take them for dead.

## Once

A coordinator cannot know that an event has reached both the hosts and the store. One that was cut off a moment ago reports an eviction that its successor must report too, and one that dies may not have written it.
So we repeat, and drop the repeats. The roster carries the unwritten events, which a successor writes again, and the key of each worker's next event, which a successor uses if it never hears that worker.
Readers show one event for each worker and key. A later report with an older key comes from an outdated roster, and is dropped too, unless a layout has had that worker since.

## What is left

**An election takes time.** A call may hold the GIL for half a deadline, and a hung call counts only at the end of its timeout, so no eviction can come much sooner than it does. The coordinator can fail a moment before that.
Then someone must notice its silence, rule out a short pause, and take over: two doubt timeouts of 0.25 s, a new process and its first connections take about 0.8 s. Whatever that time is, a short enough deadline has no room for it,
and no deadline has room for any number of failovers in a row. A run of over 250 workers does not hurry. We did not try that: its hosts alone take seconds to find a winner.

The winner has then heard nobody since the vacancy began. It cannot tell a dead worker from one whose host has yet to find it, which takes up to 0.7 s. If half are missing, it cannot tell their fault from its own cut until their hosts have had time to doubt it.
Under a short deadline it must choose between a late event and a false one, and it chooses late.

We tried doubt timeouts and a rendezvous of 0.05 s at a deadline of 1 s, on one machine. Ten freezes of the coordinator's host were each reported after 0.8 s, and a storm of 63 faults evicted no healthy worker, but one eviction still took 2.7 s.
So shorter timeouts would shrink the delay there, and not end it. We did not keep them: any pause of 0.1 s in the coordinator or in etcd would replace it, and we had no real network to try that on.

**Hosts cannot report in a coordinator's place.** We worked this through, as each host has the roster and a clock. Take a host that last heard of a silent worker, and now hears neither the coordinator nor etcd.
In one history the coordinator has died, and the worker is still frozen. In another the host itself is cut off, and the worker is back and takes part in steps. The host sees the same in both.
To be in time in the first it must report, and that report is false in the second. Telling them apart takes a majority of hosts, which is an election, or a second etcd.
The same argument holds for a coordinator that misses half of its workers while it has neither etcd nor the store.

The store could be that second etcd only for hosts that reach it. A coordinator whose status stops may be dead, or may have lost just the store, and train on.

**What the checks allow** is these cases, for as long as today's timeouts need: [in `chaos`](details/chaos.md#how-the-promises-are-checked) only under a deadline of 5 s, and in the simulation for 0.7 deadlines after the obstacle.
