# A fuzzer that generates jobs

Unbroken must either train a job exactly or refuse it. But each reading of the numerics code had found another job that was neither exact nor refused, and an independent audit found about a dozen more.
Instead of relying on more reading, `tests/job_fuzzer/` generates small jobs, some with a "trap" (a construct that cannot be made exact), and judges each by running it in several layouts and as a plain PyTorch loop.
At `31758e7`, 39 of 61 traps gave a wrong result with no message. After the fixes, 2,000 generated jobs had no wrong result and no false alarm.

The fuzzer's author did not write the checks that it tests.

```sh
make fuzz                                                    # 2,200 jobs, about 10 core-seconds each
python -m tests.job_fuzzer --seeds 115 --write build/fuzz    # one job again, and its stand-alone file
python -m tests.job_fuzzer --jobs 2000 --only auxiliary_loss --verbose
```

## The jobs

Each seed picks some of 82 harmless features (`harmless.py`), and two seeds in five add one of 71 traps (`traps.py`).
`features.py` lists both. Many harmless features look like traps: caches, counters, linear hooks, and aliases that nobody writes to.
Many traps come in variants that act at once, only after 8 to 40 calls, or only on rare long inputs, which the first steps lack.
A job with a trap runs for 170 steps, and a rare input is in at least one micro-batch in seven. So every trap is within what the
spot checks promise to find. Editing `features.py` or the generator changes which job a seed gives.
So the 14 traps and 10 look-alikes for the [chain check](chain-check.md) are in a second series, from seed 2,000 on, whose jobs all run for 170 steps.

## The oracle

Each job is run three ways: by `reference`, in a run of 2 to 6 stages, and in a run with 2 or 3 replicas that is resumed in new processes.

- A job with no trap must finish in all three.
- A job with a trap may be refused, or be stopped with a message that names a cause. Our own traceback is always a failure.
- All runs that finish must have equal bits at every step. If one run is stopped and another finishes, the second must still be right.
  Only `reference` is excused then, since it has no spot checks.
- Runs that finish must also match a plain loop: the loss to 1e-5 and the gradient norm to 1e-4, times 1 + step/10, and each
  final parameter to 0.2% of how far it moved. Jobs with 16-bit arithmetic get 1%, 5% and 25%. Of the traps, only autocast switched on
  at the top of the job file gets those wider tolerances. The jobs that trained used at most 16% of their tolerance.
  A norm that differs is [compared again from equal weights](#seed-2182-a-relu-input-at-zero).

## What it found

| | `31758e7`, seeds 0 to 354 | first versions of the preflight comparison and the spot checks, seeds 0 to 539 |
|---|---|---|
| no trap, trained | 150 | 324 |
| no trap, false alarm | 0 | 0 |
| trap, refused | 27 | 161 |
| trap, stopped | 1 | 44 |
| trap, trained correctly | 9 | 7 |
| **trap, bits depend on the layout or the resume** | **31** | 0 |
| **trap, equal bits but not the plain loop** | **28** | **4** |
| **`learning_rate` over different group rates, not refused** | **2** | 0 |

The first column leaves out 105 jobs that use `lr_scheduler`, which `31758e7` lacks, and two that a mistake in the generator
had made invalid. Of the 61 traps that remained, 39 gave a wrong result with no message, among them every kind that the audit had reported.

The four failures in the second column are of two kinds. Both start late, so the preflight misses them, and both give the same bits in a
fresh process, so the spot checks miss them:

- A layer leaves an auxiliary loss in a global, on rare inputs only (seeds 115 and 291). If the loss function is in another stage, it never sees that global.
- An optimizer looks across parameters, but only after some updates (seeds 151 and 506).

## The full runs

| seeds 0 to 1,999 | `4213cca` | `90920e0` | `6fcdb7c`, the 773 jobs with aliases, activation hooks, input gradients or several outputs |
|---|---|---|---|
| no trap, trained | 1,195 | 1,199 | 494 |
| **no trap, false alarm** | **5** | 0 | 0 |
| trap, refused | 611 | 612 | 215 |
| trap, stopped | 158 | 163 | 50 |
| trap, trained correctly | 26 | 26 | 14 |
| **trap, equal bits but not the plain loop** | **5** | 0 | 0 |

The second run took 732 s on 16 cores. The third followed a stricter rule for related inputs, whose need we found by reading
the code, and not by fuzzing. The ten failures of the first run had three causes:

| seeds | cause | change |
|---|---|---|
| 736, 1091, 1446, 1625, 1980 | A layer hooks an input that is also another input, on rare inputs only. The run trained wrongly with no message. | Every forward pass now tracks [related inputs](preflight.md#related-inputs), and these runs stop at steps 4 to 27. |
| 807, 1513, 1632, 1988 | The generator's mistake. A layer called `torch.autograd.grad` in an evaluation, which runs under `no_grad`, so PyTorch raised in the job's own code. | The layer uses `torch.enable_grad()`, as it must in a plain evaluation. These jobs still have to train, and do. |
| 1014 | The generator's mistake. One layer hooks its output, and the next differentiates with respect to that tensor. A plain loop runs the hook within `autograd.grad`, so the refusal was right. | The generator labels that pair as a trap that must be refused. |

The oracle and its tolerances did not change, and each seed gives the same features as before.

With the chain check (`d100d19`), we ran seeds 0 to 1,165 and 2,040 to 2,119, and stopped for lack of time. None failed.

| | no trap, trained | trap, refused | trap, stopped | trap, trained correctly |
|---|---|---|---|---|
| seeds 0 to 1,165 | 698 | 362 | 91 | 15 |
| seeds 2,040 to 2,119 | 48 | 0 | 32, all by the chain check | 0 |

Seeds 2,120 to 2,199 ran later, from `ac5f757` on. One failed, and the oracle was wrong: see below. Seeds 1,166 to 1,999 ran last, with no failure.

## Seed 2182: a ReLU input at zero

The job has no trap. Two of its gradient norms differed from the plain loop's by 3% and 11%, although every loss and final weight matched.
We exported our weights of the step before, loaded them into the plain loop, and recorded the inputs of its ReLU.

| step | our norm | plain loop | plain loop from our weights | largest difference of a weight | ReLU inputs on different sides of zero |
|---|---|---|---|---|---|
| 163 | 0.60943605 | 0.59419742 | 0.60943605 | 6e-8 | 2 of 176: 0 in the plain loop, 1.5e-8 in ours |
| 164 | 0.59251870 | 0.53489114 | 0.59251873 | 6e-8 | 4 of 208: the same two values |

So both gradients are right for their weights. The oracle had assumed that a gradient is continuous in the weights.

| option | decision |
|---|---|
| A wider tolerance for norms | No. It would have to be 11%. |
| No ReLU in the generator, or skipping the seed | No. Real jobs have ReLUs, and also `max`, `abs` and `clamp`. |
| Our weights in the plain loop at every step | No. It would hide a wrong update, and needs a checkpoint for every step. |
| **On a differing norm, compare that step again from equal weights** | Chosen. It costs one more reference run and plain loop for each such step. |

No tolerance grew. The step's loss and count must still match the uninterrupted plain loop, as must the other steps and the final weights.
The second comparison has two conditions, both tighter than the usual ones:

| condition | step 163, as a share of the tolerance | with a planted error |
|---|---|---|
| The weights before the step differ from the plain loop's by rounding alone, without the 0.2% of how far they moved. | 2% | One update of 162 is 1% too large: 1,200%, fails. |
| From our weights, the loss and the norm match without the factor 1 + step/10. | less | The norm is 0.02% too large: 200%, fails. |

If such a crossing of zero comes while the learning rate is large, the two runs may diverge, and the oracle would still report it. No seed has done that.

## Choices

| question | chosen | rejected |
|---|---|---|
| how to run an `unbroken` command | The real `main()` in a fork of a process that has imported PyTorch. The agent forks its fork server too. A short job takes 4 to 8 core-seconds in all. | A new Python for each: 4.6 core-seconds for one `run` of 60 steps. Training in the test's process would not show what a new process forgets. |
| what a job is | Source text, made of copies of the definitions that it uses. The file that failed is the bug report. | One job file that takes the seed: every failure would need the generator to be understood. |
| random draws | The plain loop seeds each call as Unbroken does, so dropout and augmentation are compared at full precision. | Leaving those jobs out of the comparison. |

## Wrong guesses

Each guess is in bold, followed by what we found.

- **Two or three stages will separate the layers of a trap.** The planner put both ends of a hidden channel between layers in one stage, and
  the job passed at `31758e7`. A job with a trap in its layers now gets a stage for each layer, up to six.
- **Comparing with the plain loop is enough.** The plain loop overwrites every parameter group's learning rate just as `31758e7` did. That job is now marked as one that must be refused.
- **Harmless features are harmless together.** In seed 1014, two of them formed a trap.
- **Warming up twice is harmless.** `compiler.do_without()`, since removed, kept PyTorch from importing its compiler. A second call imported the compiler after all, and a job took 15 core-seconds.

## Not covered

Faults during a run, `torch.compile`, GPUs, more than one thread, two traps in one job, and traps that are rarer or
shorter than the spot checks promise to find. The fuzzer combines the traps that somebody thought of, and invents none.
