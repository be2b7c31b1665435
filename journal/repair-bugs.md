# Bugs that two reviews found in repairs, joins and offloading

After a fault, the surviving workers [repair the step](repair.md) by recomputing only the lost micro-batches, and new workers catch up in the background.
Both have many rare interleavings, and a correct final result does not even show that a repair took place. Someone who had not written the code read it, ran the test suite,
and injected real faults, and a second reviewer did the same for [offloaded micro-batches](offloading.md). They found the bugs below, which concern liveness, memory limits and error handling. No run gave a wrong bit, including three runs with 162 random faults.

The first review's tests are `tests/coordinator/test_repair.py`, `test_joins.py`, `test_balance.py` and `tests/plan/test_plans.py`.

## How a test tells a repair from a redone step

Both end with the reference's bits, so the bits prove nothing about which one happened. The test workers write each pass
to a log, and a repair is a step in which no survivor logged the same pass twice. With `--no-repair` the count is 2.
Workers wait at a barrier before the step, so that all injected faults are armed for the same step.

## Bugs

| bug | found by | fix |
|---|---|---|
| A worker did not reconnect to a peer that had been cut off. Sockets had come to be keyed by peer, and one lookup still used the address. | the suite | the lookup uses the peer |
| A learner that was evicted while another was still building its layers could be enrolled again in the same generation. It ignores a sequence number that it has already had, so it would not have joined until something else caused a quiesce. | reading; two attempts with real processes missed it, as the other learner's joining causes such a quiesce | one catch-up in each generation |
| A layer's builder that held the GIL for a tenth of the deadline ended its learner's catch-up, and then everyone waited for that builder. | a new test | only a learner that is being sent state is dropped for silence |
| A repair raised quotas without regard to `--memory`. With `gpipe`, activations grow with the quota. | reading | such a repair is declined |
| The limit on how far a learner may lag ignored its own memory, where the updates wait, and the memory that its senders need for repairs and other learners. | reading | all are counted |
| A backward pass that raised left `.grad` on some parameters. Had the failure been excused, as after a corruption, the next step would have added it to its sum. | reading | a step starts with no gradients |
| After an outage of S3, a history ended at step 80 of 550. | the suite, once | see below |
| An error in our own code restarted workers for ever. In the checkpoint writer's thread it killed only the thread. | known | any thread's error exits with status 70, which counts as a crash in one call |
| `run` waited in silence if its etcd kept dying. | known | it fails with etcd's last output |
| The preflight failed a layer whose unused output has no derivative. | known | such an output gets no gradient in the preflight |

The lost history was not seen again, so its cause is inferred. A log replaces its last segment as it grows. A write that
the client has given up on can still reach the store, and would put back the segment as it was when the outage began. Now a segment
whose write failed is written again with the same bytes, and then never changed.

Once new workers caught up in the background, the fault injection points `giving` and `joining` were reached only on that path, and the state transfer
inside a quiesce had silently lost its tests. It has an injection point of its own now.

## Random faults

Three runs of 75 s, each with 7 workers on a busy machine, took 162 faults: kills, pairs of kills, freezes of 0.2 to 4.5 s
and kills of the coordinator. They used `zb-v`, `interleaved` and `zb-h1`, and one value of `--exchange` each. 74 of their 222 layouts
were repairs, none went back to a checkpoint, and every step had the reference's bits.

## Left as it is

- False suspicions are counted over all workers, and every three double the suspicion timeout. A dozen within twelve deadlines
  switch off continuing without suspected workers.
- A worker that is back from a short silence is sent the whole state, however little it missed.
- A sending worker's spare memory is promised both to its learners and to the copy for a checkpoint.

## A second review: offloading, and quotas that change without a quiesce

This reviewer had not written the code either. Neither reading nor faults showed a micro-batch that was lost or counted
twice, a deadlock, a message left unread, a neighbour that nobody watched, or wrong evidence for `verify`. All three bugs were about `--memory`.
A "restless" run of the simulation is one whose workers change speed from step to step.

| bug | found by | fix |
|---|---|---|
| A worker said that it was full only in its next load report. Until then each peer replica could offload any number of micro-batches to it. | reading; then 17 of 147 restless runs of the simulation | a load report says how many each peer replica may offload, and the peer counts |
| Larger quotas could turn repairs off for want of memory, while the second buffer of gradient sums stayed and was no longer counted. | reading; then 1 of 490 restless runs | such quotas wait for a quiesce |
| Updates that are kept for a suspected worker stayed when new quotas took their memory. | reading; no test shows it | they are dropped, as after a quiesce |

`tests/worker/test_offload.py` has real workers take turns at being slow. It waits until micro-batches have been offloaded in several
model chunks, with the awkward test jobs. Then it kills a worker that awaits an offloaded result, and a receiving worker before and after its backward pass.

After the fixes, seeds 0 to 9,999 broke no promise, and neither did 2,450 restless runs with 23,256 offloaded micro-batches.

A first form of those tests paused only the slow worker, for 30 ms a pass. It waited in vain for a layout of four workers: after two
slow samples the planner had left one out, as it is meant to. All workers pause now, and the slow one 2.5 times as long.

Left as it is:

- A worker that is left out as very slow can leave a stage with one holder, for twelve deadlines.
- The copy for a checkpoint is sized before new quotas take effect, and may outlive the memory that it was given.
- After an offload, a layer has seen a micro-batch twice with no fault at all. A job that logs its calls can tell.
