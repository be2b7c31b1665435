# No message grows with an outage of the store

**Problem.** Every worker remembers the steps that the store lacks, so that a failover loses none. They all travelled in each inventory, quiesce and layout.
After 1,300 steps with 1,000 metrics each, [one crash stopped the run](bugs/messages-grow-with-an-outage.md).

**Result.** Those messages carry the newest 32 steps. A report names the highest step that its worker lacks, and `coordinator/backfill.py` sends or fetches the rest in pieces of 256.
A new coordinator fetches from one worker before it goes on, and gives the old steps to the store's thread, 5,000 in each turn, without showing them to the hosts again. A layout stands once its workers have them all.

**It deleted** the copy of all unrecorded steps that each worker and the coordinator made in every step, and the whole history in each contribution to an emergency checkpoint.

## Options

| way | why not |
|---|---|
| Only a few workers keep the steps | The loss of those few leaves a gap, although the state survives. |
| Fill newcomers in the background, with no wait | After a hand-over a newcomer may be the only holder, and its checkpoint would have a gap. |
| Drop old steps after some limit | `verify` would fail a sound run. |
| **Pieces, and two waits** | With 32 steps or fewer, nothing changes. |

## Measurements

| what | result |
|---|---|
| The tester's case on real hosts | The next step came after 1.0 s. Before, none came within a minute. |
| A failover with 100,000 steps, in one process | 391 pieces and 0.8 s of the coordinator's time in all. The longest piece took 0.28 s, and a turn of recording 5 ms. |
| The whole simulation of two hosts: 100,000 steps without the store, then the coordinator's host dies, another joins and the store returns | The run finished with the reference's bits and a whole history. The largest report had 57 KB and the largest command 49 KB, against 56 and 48 KB after 1,000 steps. Twenty more steps had ended 7.6 s after the death, against 2.7 s, for the 391 round trips. The longest call of the coordinator took 0.56 s, in a calm step, presumably while Python collected the whole simulation's garbage. On real hosts it has not run, since it would have taken over an hour. |
| A worker's cost for each step, with 100,000 behind it | 1 µs |
| 400 seeds of the simulation, with 1 step for 32 and 2 for 256 | No violation |

Each worker's memory still grows with the outage, by one event a step. A hundred newcomers at once each get the whole backlog from the coordinator, which was not measured.
Two later fixes bound the pieces [by their bytes](bugs/large-events-outgrow-a-message.md), and keep a newcomer from [leaving a gap](bugs/newcomer-s-stop-leaves-a-gap.md).
