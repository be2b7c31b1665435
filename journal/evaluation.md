# Evaluating without a second protocol

## The problem

An evaluation needs every stage, like a step. Its result must be reported with no gap after a failover or a restore.
But the commit protocol had been simulated and audited, and a run with no held-out set should go through it unchanged.

## The options

Only the last was built. The others were judged on paper, so they have no numbers.

| | against it |
|---|---|
| A process apart, which reads the saves | It has to hold the whole model, and saves are skipped when the store is slow, and cleaned up. |
| A turn of its own between two steps | The result needs its own way to outlive a coordinator, and the next save has to wait until it is recorded. Both are new rules for every recovery. |
| **The state after step N is evaluated in the turn of step N+1** | The event comes one step late, and the last state has no such turn. |

The losses ride on the vote, the result on the decision, and then on the record of step N+1 that workers remember for
the next coordinator. So whatever keeps a step from being lost keeps the evaluation too. A run that is restored to
step N computes step N+1, and with it the evaluation. Nothing new is remembered anywhere.

The last state does get a turn of its own, with a vote and no decision. One rule makes that safe: a coordinator starts
the last save only after it has itself reported that evaluation, and the history is flushed before any save is sealed.

## In the worker

The passes run after the gradients are summed. By then no errand is open and no activation is held, so a step's own
code did not change, and a fault during an evaluation looks like one just before a vote: the step can be repaired, and
the evaluation starts over. They also run before the state's last check, so a corrupt worker's losses get no vote.

Held-out micro-batch m takes the route of training micro-batch m, modulo their number. Those peers are already watched,
so a cut between them is found. For the same reason receipts, which stop a quick stage from filling a slow one's
memory, go back one hop and not from the last stage to the first.

Step 0 is evaluated too. That gives a baseline, and a mistake in the held-out set ends the run at once.

## Checks

`tests/test_evaluation.py` kills a worker in an evaluation, the coordinator in another, a whole stage, and a worker in
the last one. The results equal the reference's, and the training equals that of a job with no held-out set.

The simulation has the coordinator's side, from seed 9,000,000,000 on. It models an evaluation's time and result, not
its letters. 3,000 runs with 25,487 evaluations had no violation. Two planted bugs were caught:

| bug | runs that caught it |
|---|---|
| the last save does not wait for the last evaluation | 77 of 99 |
| a successor takes over steps without their evaluations | 12 of 990, none of them among the first 99 |

So the suite's sample has 300 seeds. What an evaluation costs on a quiet machine has not been measured.
