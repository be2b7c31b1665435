# Why starts differed in their layout

**Problem.** One start in four of the Llama on six workers split the tied weight over two stages, SmolLM2 was cut unevenly as often, and 3 of 18 calm runs changed their layout.
We had taken all that for close calls that noise decides. We saved real profiles, replayed them with noise, and compared the planner's choice with a long annealing search. None was a close call.

| cause | evidence | what we did |
|---|---|---|
| The search missed a layout that was 18% better by its own formula. Only three guesses were improved, two of them could be the same, and the first guess at a V was the most uneven. | 7 of 20 noisy profiles were planned over 3% worse than annealing found. | A small run also improves the best guess of every other shape. That leaves 1 of 20, at 3.1%, and planning takes 20 ms for 12. |
| The preflight timed an embedding's whole gradient, because its hooks for measuring memory prevent the pass by rows that training runs. | 0.8 to 1.4 times a block in the preflight, and 0.05 in real steps. The calibration then moved a block, which was the second layout. | One more pass, without those hooks. It gives 0.06 to 0.11. |
| A tied weight in two stages was priced as two small all-reduces, and as none if the groups had one worker. | Reading the formula. | It is priced as one all-reduce of both groups. |
| A two-way layout was tried only if one layer had a stage's share of the time. The Llama's head has 23 to 33% in a preflight, and the line was at 25%. | 2 of 20 noisy profiles. | In doubt the layer's weights decide. |

**What is left.** The head's time relative to a block's is still 2.4 to 4.5 in preflights on a busy machine, and 4.7 in real steps. We guessed at page faults, since workers recycle large tensors' pages and the preflight cannot under its memory limit.
But those would make the head slower, not faster. The first micro-batch is short, which may matter more. We never saw the run with 8 to 14 layouts again, so its cause is not proved.
The fixes were checked on saved profiles and a few preflights, and not in a series of real starts on an idle machine.

## Padding

`plan` compares the examples' largest arrays with the collated batch's, over 64 micro-batches. For the Llama that gives 33%, where a count of a whole run's tokens gave 36%.
The loss's count of targets would have been easier, but it takes a masked prompt for padding.
