# A new schedule, late in a run

After an import or a new `lr_scheduler`, each layer state's schedulers must become what they would be after that many steps. They were stepped that often, one layer after another.
At step 300,000, six tiny layers took over a minute, and 80 layers would have taken a quarter of an hour. The target was twice a plain resume's time. **We got 2.5 to 4.5 times, whatever the depth.**

## The limit

A resume must prove that the new schedule gives every trained step its old rate, and samples cannot do that. So the table of rates needs one call of the scheduler for each step: 2.3 µs on a quick core, or 0.7 s in all.
A recursive scheduler, such as the cosine, needs one more pass in each worker.

## Where the time went

Microseconds for one step of one layer state, from a loop of 20,000. The machine was busy, and about 1.6 times slower than for the other figures in µs.

| | PyTorch's `step` | seeding | making NumPy's numbers plain | all |
|---|---|---|---|---|
| `LambdaLR` | 3.7 | 8.1 | 7.7 | 24.6 |
| `SequentialLR` of two | 3.5 | 8.1 | 22.6 | 37.7 |

## Options

| option | verdict |
|---|---|
| Seed once for a block of steps, as the table does. | A third less. But a function that draws inside `fork_rng` leaves no trace, and would get other bits. Not taken. |
| **`LambdaLR` goes straight to the last step.** | Its rate depends on nothing else, and the seal holds its function to that. Two calls replace 300,000. All of transformers' schedules are of this kind. |
| **Layer states whose schedulers are exactly alike share one pass.** | They are compared by attributes, groups, code and closures. Anything unknown counts by its identity, so doubt costs only time. Six passes become one. |
| Share a class of the job's own too. | Its record tells which objects are the same as when they were built. A copy could get another hash than a real pass, so the bits would depend on the layout. Not taken. |
| **Find the groups and attributes once, and enter no empty guard.** | A whole step of `LambdaLR` fell from 14.2 to 11.4 µs. The table gains the same. |

It deleted nothing, and added 90 lines.

## Results

`benchmarks/late_start.py`, seconds from the command to the first step, on four cores of a machine whose other 24 were training. `d14d9341` and `cd61903c` took turns three times.

| | import | plain resume | new schedule |
|---|---|---|---|
| `d14d9341`, `LambdaLR` | 96.5, 78.4, 87.5 | 4.1, 3.8, 4.1 | unfinished after 49 to 67 |
| now, `LambdaLR` | 15.2, 16.9, 18.6 | 6.0, 6.7, 6.5 | 18.2, 20.3, 20.8 |
| `d14d9341`, `SequentialLR` | unfinished after 110 | | |
| now, `SequentialLR` | 23.8, 25.6, 24.5 | 6.4, 7.1, 7.0 | 26.4, 31.0, 31.8 |

The old plain resumes came so late that the other cores were idle again, so that column does not compare. All of today's runs passed `verify`. We cut the old ones off before theirs.
No reference has trained 300,000 steps. `tests/numerics/test_schedule_replay.py` compares the bits of a replay with those of real steps.

## What stands in the way

- **The table of rates,** which is computed once, on one core: 3.3 to 5.3 s of CPU for 400,000 steps on the development machine. Under a third of that is PyTorch's. A quarter is for steps that are yet to come, and need not delay the start.
- A scheduler of the job's own class still takes one pass for each layer state.
- A worker that loads a checkpoint from before the change makes its pass again.
