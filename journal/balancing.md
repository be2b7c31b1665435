# Balancing work by measured speed

A step waits for its slowest worker. One worker of 12 at half speed removes 4% of the capacity, but it made the steps of the local-12 benchmark 1.5 to 1.7 times as long.
The options were to change only each worker's quota of micro-batches, or also to move layers and workers between stages. Quotas alone are not enough in small
data-parallel groups, so the coordinator does both, from measured speeds. With one worker at half speed, goodput now falls by about 7.5 points of the ideal throughput (one plain PyTorch loop per core), where the target allows 8.

## The design

Each worker's vote says how long its passes took. `coordinator/balancer/speeds.py` accepts a large change of speed
after two steps, and a small one after four or more steps that agree. The planner then looks for new quotas, new cuts between stages or new groups,
and the run quiesces to apply them if the predicted gain is 4%.

Since this was written, quotas change without a quiesce, and a slow worker gets help within the step: see
[offloading.md](offloading.md). A quiesce is still needed to move layers and workers.

## Quotas are not enough on local-12

In a group of three with one slow worker, the best quotas are 9, 19 and 20, where all had 16. So the planner also moves a worker and a block: it makes groups
of 3, 4, 2 and 3, with five blocks in the slow worker's stage. These are its predicted shares of the ideal:

| | all equal | one worker at half speed | one whole stage at half speed |
|---|---|---|---|
| local-12 | 0.806 | 0.765; 0.736 in the first stage | 0.764 |
| 64 workers | 0.805 | 0.787 | 0.762 |
| 512 workers | 0.803 | 0.803 | 0.726 |

These are predictions from made-up layer times. In each case the planner went back to equal groups once the slow workers recovered.

## Real runs

A busy loop shared one worker's core from step 9. A second benchmark ran on other cores, so times are noisy.

| run | steps before, s | steps 9 and 10 | new layout after step | while slow | after the recovery |
|---|---|---|---|---|---|
| 1 | 1.54-1.86 | 2.74, 2.97 | 10, and 20 | 1.97-2.32 | no change in 12 steps |
| 2 | 1.59-1.63 | 2.66, 2.62 | 10, and 18 | 1.53-2.00 | no change in 12 steps |
| 3, after the fixes | 1.57-1.78 | 2.52, 2.09 | 10 | 1.74-2.18 | equal groups two steps later |

One verified run had the machine to itself (`local.py no-faults local-12 --warm-up 4 --steps 36 --slow-after 14 --slow-until 30
--slow-worker 4`). Its share of the ideal was 0.78 before the slowdown. The first five slowed steps gave 0.48, 0.46, 0.70, 0.72 and 0.74, and the
rest 0.708 together: 7.5 points down, where the target allows 8. Three steps after the recovery it was 0.76. The p99
step was 1.84 s. The run's last two steps fell to 0.55 and 0.58, and we do not know why.

With offloading, at `d07a98e` on Intel, three verified runs fell from 0.698, 0.692 and 0.680 to 0.635, 0.603 and 0.605: by 6.3, 8.8 and 7.5
points. Their first three slowed steps gave 0.50 to 0.61, and the fourth 0.61 to 0.66. The p99 step was 1.00 to 1.06 s.

## What was wrong

- **The layout did not change back after a recovery.** Each change within 30 steps raised the gain that the next change had to promise. After two changes that threshold was 8.5%,
  about all that changing back could give. Now a change is forgotten after 10 steps, and the first must gain 4%, not 3.
- **One stall was mistaken for a change of speed.** Two slow steps in a row were averaged, however much they differed. A comparison on convnet,
  whose runs are paused while the other variants run, ended with six workers on two layers and a share of 0.305. We attribute that
  to the averaging. Now the milder of two differing samples counts, and the next comparison kept its first layout.

## Known limits

- If the preflight underestimates a layer's time, its group looks slow, and the workers keep that speed estimate when they move to other stages.
- Noise within a second cannot be planned for. Within a host, [rotating the workers across the cores](step-overheads.md) evens it out. Rotation is off in these
  runs, because they pin the workers.
- A whole slow stage was tested only on [cluster-64](cluster-64.md), where it costs two slow steps.
