# What a review of repairs and joins found

Someone who had not written the code read it, ran the suite on it, and then struck it with real faults:
`tests/test_repair.py`, `test_joins.py`, `test_balance.py` and `test_plans.py`. No run gave a wrong bit.

## How a repair is told from a redo

Both end with the reference's bits, so the bits prove nothing about which one happened. The test workers write each pass
to a diary, and a repair is a step in which no survivor wrote the same pass twice. With `--no-repair` the count is 2.
Workers wait at a gate before the step, so that all traps are armed for the same one.

## Bugs

| bug | found by | fix |
|---|---|---|
| A peer that had been cut off was not dialled anew. Sockets had come to be keyed by peer, and one lookup still used the address. | the suite | the lookup |
| A pupil that was evicted while another was still building could be enrolled again in the same generation. It ignores a turn that it has had, so it would not have joined until something else brought a halt. | reading; two tries with real processes missed it, as the other pupil's joining is such a halt | one course a generation |
| A builder that held the GIL for a tenth of the deadline ended its course, and then everyone waited for that builder. | a new test | only a pupil that is being fed is dropped for silence |
| A repair raised quotas with no look at `--memory`. With `gpipe`, activations grow with the quota. | reading | such a repair is declined |
| How far a pupil may lag ignored its own memory, where the updates wait, and its givers' memory for repairs and other pupils. | reading | all are counted |
| A backward pass that raised left `.grad` on some parameters. Had the failure been excused, as after a corruption, the next step would have added it to its sum. | reading | a step starts with no gradients |
| After an outage of S3, a history ended at step 80 of 550. | the suite, once | see below |
| An error in our own code restarted workers for ever. In the writer's thread it killed only the thread. | known | any thread's error exits with status 70, which counts as a crash in one call |
| `run` waited in silence if its etcd kept dying. | known | it fails with etcd's last words |
| The survey failed a layer whose unused output has no derivative. | known | such an output gets no gradient in the survey |

The lost history was not seen again, so its cause is inferred. A log replaces its last segment as it grows. A write that
the client has given up on can still land, and would put back the segment as it was when the outage began. Now a segment
whose write failed is written again with the same bytes, and then never changed.

Once newcomers caught up in the background, the traps `giving` and `joining` struck only that path, and the transfer
inside a halt had silently lost its tests. It has a trap of its own now.

## Random faults

Three runs of 75 s, each with 7 workers on a busy machine, took 162 faults: kills, pairs of kills, freezes of 0.2 to 4.5 s
and kills of the coordinator. They used `zb-v`, `interleaved` and `zb-h1`, and one exchange each. 74 of their 222 layouts
were repairs, none went back to a save, and every step had the reference's bits.

## Left as it is

- Hiccups are counted over all workers, and every three double the patience. A dozen within twelve deadlines switch off
  going round the quiet.
- A worker that is back from a hiccup is sent the whole state, however little it missed.
- A giver's spare memory is promised both to its pupils and to the copy for a save.

## A second review: errands, and quotas with no halt

Again by someone who had not written the code. Neither reading nor faults showed a micro-batch that was lost or counted
twice, a deadlock, a letter left behind, an unwatched neighbour or wrong evidence. All three bugs were about `--memory`.

| bug | found by | fix |
|---|---|---|
| A worker said that it was full only in its next bulletin. Until then each mate could hand it any number of errands. | reading; then 17 of 147 restless runs of the simulation | a bulletin says how many each mate may hand over, and the mate counts |
| Larger quotas could turn repairs off for want of memory, while the second buffer of sums stayed and was no longer counted. | reading; then 1 of 490 restless runs | such quotas wait for a halt |
| Updates that are kept for an absent worker stayed when new quotas took their room. | reading; no test shows it | they are dropped, as after a halt |

`tests/test_errands.py` has real workers take turns at being slow. It waits until errands have happened in several
spans, with the awkward jobs, and kills a giver that awaits a result, and a taker before and after its backward pass.

After the fixes, seeds 0 to 9,999 broke no promise, and neither did 2,450 restless runs with 23,256 errands.

A first form of those tests paused only the slow worker, for 30 ms a pass. It waited in vain for four workers: after two
slow samples the planner had left one out, as it is meant to. All workers pause now, and the slow one 2.5 times as long.

Left as it is:

- A worker that is left out as very slow can leave a stage with one holder, for twelve deadlines.
- The copy for a save is sized before new quotas take effect, and may outlive the room that it was given.
- After an errand, a layer has seen a micro-batch twice with no fault at all. A job that logs its calls can tell.
