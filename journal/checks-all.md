# `--checks all`: two machines compute everything

**Problem.** Sampling misses a single wrong micro-batch, and a result that was computed once has no witness.

**Result.** Three mechanisms that exist anyway now cover a whole step, before its decision.

| what | second machine |
|---|---|
| passes, and the rounding of their gradients | The worker records all of them. Layer by layer, it sends them with one copy of the weights to another machine's checker, and votes only when each is confirmed. |
| sums | [The step's checksum](checked-sums.md), and the norms of a replica or witness. |
| updates | A replica or a witness on another machine. The coordinator pauses instead of starting a layout without one. |

A worker whose pass is disputed never votes, so the step does not count. If no machine can check a pass, the worker asks again each second, with a warning.

| option | why not |
|---|---|
| Route each micro-batch through two pipelines, and compare their sums. | It would cost just half the speed, and send no weights. But every stage would need computing replicas on two machines, and routing, offloading and repairs would each have to keep the two copies apart. We did not build it. |
| Send each pass off as it ends, to overlap the checks with the step. | A flipped bit in a buffer would then look like a wrong pass, since the worker checks its state only before the vote. |

**Cost.** A GPT with 4 blocks on three one-worker machines, which shared three cores, took 0.83 s a step in place of 0.31 s, in one run each. The bits were the same.

**A wrong guess** was that the coordinator only had to refuse a layout on one machine. After a freeze and a kill, the run paused for good with a second machine at hand, since recovery kept choosing the one trusted survivor.
It now leaves suspects out only if two machines remain, and plans anew if a repair would leave one.
The first scripts in the simulation found [two more such faults](bugs/checks-all-pauses-for-good.md).

**Not done.** Evaluations are still sampled. A finding still puts 100 steps in doubt, although those were all checked. The planner does not count the recordings' memory.
