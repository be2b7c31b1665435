# Evaluating a held-out set without a second protocol

An evaluation needs every stage, like a training step, and no result may go missing after a failover or a restore. But the commit protocol had already been simulated and audited,
and we wanted it unchanged for runs with no held-out set. We considered a separate process that reads checkpoints, and a separate protocol round between steps. We chose to evaluate the state after
step N as part of step N+1, so that whatever protects a step protects its evaluation. 3,000 simulated runs with 25,487 evaluations had no violation.

## The options

Only the last was built. The others were judged on paper, so they have no numbers.

| option | drawback |
|---|---|
| A separate process, which reads the checkpoints | It has to hold the whole model. Checkpoints are also skipped when the store is slow, and old ones are deleted. |
| A protocol round of its own between two steps | The result needs its own way to outlive a coordinator, and the next checkpoint has to wait until it is recorded. Both are new rules for every recovery. |
| **The state after step N is evaluated in the round of step N+1** | The event comes one step late, and the last state has no following step. |

The held-out losses travel in the workers' votes, and the result in the coordinator's decision. The result is then part of the record of step N+1 that workers remember for
the next coordinator. So whatever keeps a step from being lost keeps the evaluation too. A run that is restored to
step N computes step N+1, and with it the evaluation. No new state is stored anywhere.

The last state does get a round of its own, with a vote and no decision. One rule makes that safe: a coordinator starts
the last checkpoint only after it has itself reported that evaluation, and the history is flushed before any checkpoint is committed.

## In the worker

The evaluation's passes run after the gradients are summed. By then no offloaded micro-batch is outstanding and no activation is held, so a step's own
code did not change. A fault during an evaluation looks like a fault just before a vote: the step can be repaired, and
the evaluation starts over. The passes also run before the worker's last check of its state hashes, so a corrupt worker never sends its losses.

Held-out micro-batch m takes the route of training micro-batch m, modulo the number of training micro-batches. The workers on that route already monitor each other,
so a network cut between them is found. Acknowledgements stop a fast stage from filling a slow stage's
memory. For the same reason they go back one stage, and not from the last stage to the first.

Step 0 is evaluated too. That gives a baseline, and a mistake in the held-out set ends the run at once.

## Checks

`tests/worker/test_evaluation.py` kills a worker during one evaluation, the coordinator during another, a whole stage, and a worker in
the last evaluation. The results equal the reference's, and the training equals that of a job with no held-out set.

The simulation covers the coordinator's side, from seed 9,000,000,000 on. It models an evaluation's time and result, not
its messages. 3,000 runs with 25,487 evaluations had no violation. Two planted bugs were caught:

| bug | runs that caught it |
|---|---|
| the last checkpoint does not wait for the last evaluation | 77 of 99 |
| a successor takes over steps without their evaluations | 12 of 990, none of them among the first 99 |

The second bug is caught so seldom that the test suite runs 300 of these seeds. What an evaluation costs on an idle machine has not been measured.
