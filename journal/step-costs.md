# What a step spends beside its passes

**Problem.** On a Llama with 8 blocks of width 512, spot checks copied every layer's weights in every step, and the vote waited for that. The integer sum, the update and three hashes took a sixth of the step.
On a small GPT, Python took 14% of a worker's time, where a plain loop spends 2%. No change here alters a bit.

Unless a figure says otherwise, it is from a busy virtual machine with 32 cores of AMD's family 26.

## Spot checks within a budget

The layers now take turns, in an interval of 1, 2, 4 or 8 steps that keeps the checks within 1.5% of the passes. Training may run ahead of a check by 17 steps less the interval, so a layer that is always wrong still shows within 16 steps.
The checks on other hosts and of updates are as frequent as before. The steps in doubt still reach 84 steps behind a sample, so the safe checkpoint is still from before a lasting fault.

The price is the chance of finding a rare fault. These are the chances of missing one for those 84 steps:

| interval | example | a fault in half of the micro-batches | in a tenth | in a hundredth |
|---|---|---|---|---|
| 1, as every job had before | 96 micro-batches or more, or a tiny model | 5e-26 | 0.014% | 43% |
| 2 | local-12 | 2e-13 | 1.2% | 66% |
| 4 | | 5e-7 | 11% | 81% |
| 8 | 16 micro-batches or fewer | 0.07% | 33% | 90% |

A second thread copies a large layer's weights from the moment at which its sample is chosen, since they do not change until the update. The sample still leaves only after the worker has checked its state.
On llama-12, the wait before the vote fell from 94 ms in the first stage to 1 ms, and the checkers' processor time from 1.9 s a step to 0.24.

| option | why not |
|---|---|
| Keep the weights in memory that the checker shares. | The update would then have to wait for the check. |
| Copy them after the vote. | The last worker to vote has no wait to fill, and its update is on the critical path too. |
| Skip a sample whenever the checker is busy. | No bound would be left on the time to find a fault. |
