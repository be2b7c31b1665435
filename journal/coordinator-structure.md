# The coordinator's structure

The coordinator was one object spread over two files by inheritance, and a worker's liveness was a matter of which of
several overlapping sets held it. We could keep one object and split it by phase, split it into parts that exchange
messages, or split it into parts that call each other. We chose the last: `Coordinator` routes inputs to state machines,
and `commit.py` issues every `Quiesce`, `Assign` and `Work`. The simulation gives the same output before and after on
7,683 seeds. The code did not get shorter.

## Before and after

| at 9451613 | now |
|---|---|
| `Coordinator(Phases)`, 922 lines in two files with shared fields | `coordinator.py` routes, and `commit.py` is the protocol. Store trouble moved to `checkpointing.py`, and workers' problems to `recovery.py` |
| `Placement` | `admission.py` (newcomers), `balancer/` (calibration, quotas, layouts), and the choice of a repair in `recovery.py` |
| `live`, `aside`, evicted entries, absentees, their `_aside`, `given_up`, `_in_doubt` | one `Liveness` enum with 7 states, and a table of 16 transitions that every change is checked against |
| eviction reasons as strings, compared in two places | the `Reason` enum |
| one tracker for learners and one for rejoining workers, each with its own record of recent steps | `CatchUpTracker`, with one log. It also chooses the snapshots of an `Assign` |

## How we knew that nothing changed

The simulation is deterministic. We froze a copy of it and of the rest of the package at 9451613, and laid only the new
coordinator over that, with renamed imports and reworded messages mapped back. For each seed we hashed every effect with
its time, and after every event also the status and whether the coordinator counts as weak.

- 7,680 seeds from the ten ranges of `make simulate`, with up to 394 workers: no digest differs, after the split and
  again after the last edit. Three seeds with 1,000 workers, one of them with relays, match too.
- Those seeds take 14 of the 16 transitions. `tests/coordinator/test_liveness.py` takes the other two.

The coordinator must serve 1,000 workers on one core, so the table is indexed by state and no report scans it. These are
milliseconds of processor time for 1,000 workers in one stage: the range of three runs on a shared machine, each the
median of 40 steps.

| | before | after |
|---|---|---|
| one heartbeat from each worker | 4.5 to 6.2 | 3.4 to 4.4 |
| one vote from each, and the decision | 13.7 to 18.2 | 11.8 to 12.8 |
| one tick | 2.0 to 2.5 | 1.5 to 1.6 |

## Options that we reasoned about and did not build

- **A file for each phase.** Each phase starts the next, so a reader would cross three files to follow one step.
- **Parts that only exchange messages.** One decision consults five parts, and the order of effects matters. That order
  would be hidden in a dispatch loop, and could no longer be compared with the old code seed by seed.
- **Leaving and departed as liveness states.** A worker can ask to leave while it is active or suspected, and can be
  known as departed while it is live, evicted or unknown. States for those would double the table. They stay two sets in
  `Membership`, since they record a worker's intent and not its health.
- **Announced evictions as a state.** A corrupt worker gets an `evicted` event and stays live. So `EvictionLog` records
  what the user was told, apart from the table.

## Two overlaps that the enum removed

We found both by reading, and no compared seed showed either. A worker could be evicted and awaited at once:

- if it had asked to leave, was then suspected, and died. It could later be reported as never having found a new
  coordinator, though there was none. Now it gets no event, like any leaving worker without a place.
- if a new coordinator had evicted it, and then inherited it as a suspect. It was then evicted a second time, silently.

## Wrong guesses

- We expected some seeds to differ, because of those overlaps. None did.
- We aimed at 4,000 lines, from 4,266, and have 4,327. Merging the trackers and the small files saved less than the
  transition table, the parts' constructors and plainer comments cost. We found little dead code.

## Phases in place of flags

`CommitProtocol` had grown to 791 lines and 18 state fields, and `_after_quiesce` had 19 returns. Each round now has a `Phase`, with a table of which may follow which.
What follows a quiesce is `next_action`, a pure function of a `Situation`, which a test tries on every combination of its facts. Stops, endings, evaluations, the counting of votes and
disputes each moved to a part that returns a verdict, and never starts a round itself. The transcripts of 3,208 seeds, from 19 ranges, were the same before and after.

Gathering the members stayed outside the pure function. It evicts and calls in workers between its questions, and another order would have changed the transcripts.

## What remains

A few fields are still set from outside their part: `Balancer.layout`, `StepLog.saved`, `Recovery.corrupt`, the members of `Round`, and the clock and world size in `Membership`.
