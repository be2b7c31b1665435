# Telling a bad machine from a bad job

A run must end if its job is at fault, and must not if a machine is. Two cases ended it without asking which.

## A step that contradicts the history

The votes do not show who was wrong: a pass has no replica, and the history has only the step's totals. But the history judges every further attempt, so guessing is safe.

| option | outcome |
|---|---|
| Leave out one machine after another | An edited job on 64 machines would take 64 attempts to be refused. |
| Leave out half of the suspects at a time | Chosen. An edited job takes 2 attempts on one machine, 4 on three and 5 on six. The next search begins within the half that helped, so a lasting fault is narrowed down over a few steps. |
| Treat the first success as a failed spot check, as for a NaN | Rejected. A passing fault elsewhere looks the same, and that bar is for good. Nothing wrong has counted, so no step is in doubt. |

The first retry changes nothing. That gets past a passing fault where no machine can be spared, and keeps it from being blamed on whoever is left out first.
A machine that is singled out gets the bar of a bit flip, which ends. In new steps, the spot checks find it as they find any other.

## Ties between machines

Four ties at one step used to blame the job. But a job that is not deterministic gives a new result in every attempt, whereas a sound machine repeats its own.
So while every dispute that has come twice has a result that was repeated or confirmed, the ties do not count against the job. The run pauses after four attempts on two machines, and six more for each further one. After 30 it fails.

These are all placements of the wrong machines, each with a steady and with a random mistake, in the simulation with one worker on each machine.

| machines | wrong | stages | placements | with four attempts | now |
|---|---|---|---|---|---|
| 2 | 1 | 1 or 2 | 8 | all failed, by the old rule | all pause |
| 3 | 1 | 3 | 6 | all failed | all pause |
| 4 | 2 | 2 | 12 | 6 failed | all finish |
| 4 | 2 | 3 | 12 | all failed | all pause |
| 5 | 2 | 3 | 20 | 14 failed | all finish |
| 3 to 5 | 1 or 2 | fewer | 64 | all finished | all finish |

Where the run pauses, the sound machines are fewer than two, or too few for a pipeline. We had expected to need a search through all pairs. The existing choice of the least risky layout was enough, once it was given the attempts.
