# Balancing by measured speed

**The problem.** A step waits for its slowest worker. One of 12 at half speed takes 4% of the capacity, but made desk's
steps 1.5 to 1.7 times as long.

**The design.** Each vote says how long the worker's passes took. `coordinator/speeds.py` believes a large change
after two steps, and a small one after four or more that agree. The planner then looks for new quotas, cuts or pools,
and the run halts for them if that is predicted to gain 4%.

Since this was written, quotas change with no halt, and a slow worker gets help within the step: see
[errands.md](errands.md). Halts are left for moving layers and workers.

## Quotas are not enough on desk

In a pool of three, the best quotas are 9, 19 and 20, where all had 16. So the planner moves a worker and a block: pools
of 3, 4, 2 and 3, with five blocks where the slow worker is. Its predicted shares:

| | all equal | one worker at half speed | one whole stage |
|---|---|---|---|
| desk | 0.806 | 0.765; 0.736 in the first stage | 0.764 |
| 64 workers | 0.805 | 0.787 | 0.762 |
| 512 workers | 0.803 | 0.803 | 0.726 |

These are predictions from made-up layer times. In each case the planner went back to equal pools after a recovery.

## Real runs

A busy loop shared one worker's core from step 9. A second benchmark ran on other cores, so times are noisy.

| run | steps before, s | steps 9 and 10 | new layout after step | while slow | after the recovery |
|---|---|---|---|---|---|
| 1 | 1.54-1.86 | 2.74, 2.97 | 10, and 20 | 1.97-2.32 | no change in 12 steps |
| 2 | 1.59-1.63 | 2.66, 2.62 | 10, and 18 | 1.53-2.00 | no change in 12 steps |
| 3, after the fixes | 1.57-1.78 | 2.52, 2.09 | 10 | 1.74-2.18 | equal pools two steps later |

One verified run had the machine to itself (`goodput.py desk --warm-up 4 --steps 36 --slow-after 14 --slow-until 30
--slow-worker 4`). Its share was 0.78 before. The first five slowed steps gave 0.48, 0.46, 0.70, 0.72 and 0.74, and the
rest 0.708 together: 7.5 points down, where the target allows 8. Three steps after the recovery it was 0.76. The p99
step was 1.84 s. The run's last two steps fell to 0.55 and 0.58, and we do not know why.

With errands, at `d07a98e` on Intel, three verified runs fell from 0.698, 0.692 and 0.680 to 0.635, 0.603 and 0.605: by 6.3, 8.8 and 7.5
points. Their first three slowed steps gave 0.50 to 0.61, and the fourth 0.61 to 0.66. The p99 step was 1.00 to 1.06 s.

## What was wrong

- **It did not come back.** Each change within 30 steps raised the gain that the next must bring. After two that was 8.5%,
  about all that a return could give. Now a change is forgotten after 10 steps, and the first must gain 4%, not 3.
- **One stall was taken for a speed.** Two slow steps in a row were averaged, however unlike. A race of convnet,
  whose runs are stopped between turns, ended with six workers on two layers and a share of 0.305. We put that down
  to the averaging. Now the milder of two unlike samples counts, and the next race kept its first layout.

## Known limits

- A layer that the survey timed too low looks like a slow pool, and the belief follows the workers elsewhere.
- Noise within a second cannot be planned for. Within a host, [the rota](step-overheads.md) evens it out. It is off in these
  runs, because they pin the workers.
- A whole slow stage was run only on [rack](rack.md), where it costs two slow steps.
