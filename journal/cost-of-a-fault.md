# The cost of a fault with a large state

**Problem.** The time lost to a fault was known only for local-12, whose state is small. The aim was to halve it on llama-12.

**Result.** This is a profile only. No change was tried, and no storm or peer was timed.

## The profile

One run of `unbroken chaos --cold` on llama-12, on 12 cores of a busy machine, with a line printed for each round of the protocol. Each fault struck once, and cuts and slowdowns were left out.
A step took about 3.1 s on 12 workers. All figures are seconds.

| fault | until the coordinator acts | quiesce and load | the interrupted step | from the host's return to its place |
|---|---|---|---|---|
| a crash, in a group of six | 0.2 | 0.2 | repaired, and took 4.8 in all | 16.0 |
| a freeze, in a group of six | 0.4 | 0.1, and 0.7 for the layout after its eviction | repaired, 4.0 | 6.5 |
| the coordinator's host | 1.0, with the quiesce | 0.4, and 0.2 after the eviction | started over, 5.5 | 14.5 |
| two hosts at once | 0.1 | 0.6 | started over, 5.8 | 18.8 |

Each return also stalled all workers for 0.3 to 1.0 s, while the learner applied its last update and the layout changed.

## What it shows

- We guessed that moving state would dominate. It does not: no load took over 0.8 s.
- The largest single loss is the work of a step that starts over: 1.6 s for the two hosts. A repair gains little in a group of two, and the planner's V has several such groups. It does not price that.
- After the eviction, the quick plan left a two-way layout for a V, and the run stayed with that shape when the worker came back.
- A restarted host is missing for about five steps, which costs the run about 1.3 s. The last two steps are the learner's: it waits for a step's end to get its snapshot, and then follows one step.

Next we would let the planner prefer wide groups where the step times are equal, and send a learner its snapshot during a step, in which the state does not change anyway.
