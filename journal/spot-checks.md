# Spot checks: recomputing samples of each step during the run

A job can pass every check before step 1 and become inexact later, and a machine can compute wrong gradients from
correct weights. We compared recomputing samples on the same worker, on a peer replica and in a fresh process. We chose the fresh
process, called the checker, on the same host every step and on another host every 32 steps. It costs about 0.8% of the training speed, and misses
a fault in a tenth of the micro-batches for 100 steps only once in 7,000 times. [The docs](details/spot-checks.md) say what a user sees.

## The problem

At `31758e7`, a rotary table that is rescaled by the first long sequence trained to other bits on two workers than on
one, and nothing said so. So did a data set that caches its random crops. The replicas' hashes cannot show this:
the all-reduce gives every replica the same wrong sum.

The targets were to stop a job within 100 steps if a tenth of its micro-batches are affected, to find a persistently
wrong worker within 200 steps, and to lose at most 1% of goodput.

## Who computes the sample again

These were compared by reasoning, against the faults that we knew. Only the last was built.

| | a private generator | a cache or counter, with one replica | a counter that passes its threshold on all replicas | a faulty host | bytes on the network |
|---|---|---|---|---|---|
| the same worker | found | missed | missed | missed | none |
| a peer replica | found | missed | found for a few steps only | found, unless it has no replica | two activations a sample |
| the same worker, in a newly built layer | found | found, unless it is a global | found, unless it is a global | missed | none |
| a fresh process, now and then on another host | found | found | found | found | the layer's weights, every 32 steps |

Promise 3, an exact run, needs just this from a resume: a fresh process with these weights gets these bits. So the last row tests the
promise itself, and not a list of known traps. It also compares a split backward pass with an unsplit one.

The checker loads the job for itself. A fork of a process that has loaded the job would be cheaper, but would share
its open files, and their offsets. A data set that seeks and reads could then give a false alarm, or worse, give the worker
other data.

## A write that nobody in the stage reads

[The fuzzer](job-fuzzer.md) found a case that this misses. A layer leaves an auxiliary loss in a global, but only for rare
inputs. With the loss in another stage, no process ever reads it, so every process agrees, and the run differs from the plain loop.
Chaining the whole model on every sample would find it, at the cost of a whole forward pass on one host in every step. Refusing every
write to a global would stop harmless counters. So the checker watches the Python objects near a layer's code, and each new
kind of write triggers the chained comparison once (`preflight/spot_checks/side_effects.py`).

## How many samples

The chance to miss a tenth of the micro-batches in n samples is 0.9^n. Training may be 16 steps ahead of the checks, so
one sample of each layer in each step gives 84 samples in 100 steps, and a miss once in 7,000. Half as many would miss
once in 80. The micro-batch follows from the step and the layer, so the cost does not grow with the number of replicas.

## Which checkpoint to go back to

A clean sample says little about its step, so the steps in doubt after a mismatch cannot start at the last clean sample. They are the last 100 steps.
The store then needs a checkpoint that is 100 steps old, and a younger one to replace it in time. Keeping those two on top
of the newest three would have broken the promise that room for four checkpoints is enough. They take the place of the second
and third newest instead, where checkpoints are less than 50 steps apart.

## Cost

On local-12, spot checks cost **about 0.8% of goodput, with a standard error of 0.9%.** In a race in which four runs took 24 turns each, the two with spot checks had relative speeds of 1 and 0.980, and the two
without had 0.999 and 0.997. A noisier race of 12 turns gave 3.3% (2.3%). So the target of 1% is met by less than the noise.

In processor time they cost more. Over 40 steps of 860 to 875 ms, the checker took 20 to 22 ms per worker and step, and submitting samples 1.5 to 1.8 ms of
each training thread: 2.6% of the cores. One micro-batch in 48 is 2.1% by itself, and fewer samples would miss the target for detection. The checker runs at idle priority, and the workers
wait for 8% of a step, which is why goodput hardly suffers. A host that is never idle pays the whole share.

The last step waits for all answers, which takes about 0.6 s once in a run.

## What an independent reader found

These were found by reading, unless a figure is given. `tests/agent/test_checkers.py` covers all but the last two rows.

| the problem | the change |
|---|---|
| Each new checker read the job's files again. After any edit it ran a whole preflight, and an edit that the preflight cannot see would have failed a sound run. | Checkers import the sources that the host read at its start. |
| A second mismatch within 100 steps of going back found no older checkpoint, and advised `--from-save 0`. | The steps in doubt end at the checkpoint that the run went back to. |
| A coordinator that had missed a mismatch trained on, and would have deleted the safe checkpoint. | Every new coordinator reads the marker that a mismatch leaves in the store. |
| The samples of a checker that died were dropped. An unprivileged user lost them whenever a checker had to be given a higher priority, which in a short run can be all of them. | The agent keeps each sample until its answer, and tries a second checker. |
| The trace of side effects forked after loading the job, and so hung on a data set's threads. | Each fork loads the job. |
| Each checker left the job's subprocesses behind, and repeated its output. | It ends them, and its output is discarded. |
| A checker's lifetime depended on the processor time of its set-up. A job that waits 8 s for a server would have stalled training every 64 steps. | Waiting counts as set-up time, except waiting for a core. Such a job was loaded once in 300 steps. |
| The steps in doubt were counted from the worker's state, which is step 0 once it has been dropped. A checker that could not be forked ended its host's agent. | They count from the worker's latest sample. The agent warns. |

## Wrong guesses

- **A checker at idle priority cannot slow training.** On 64 one-core hosts, steps of 1.7 s began to take 20 s at step 66, just after the
  checkers were first replaced, and healthy workers were suspected. The old checker had closed its socket but not yet exited. The agent's
  supervisor, which runs above the workers' priority, found that socket always readable and spun on it, so the checker never got
  the core that it needed to exit. No run on one machine showed it, since a core was always free. A closed socket is no longer polled.
- **Any peer will do for a check on another host.** Every worker of a group chose the same one, which then got 15 workers' samples of
  all their layers in the last step. That step took 7 to 10 s in place of 1.7. Each worker now starts with the peer after itself, and the last step sends about one layer.
- **A checker that keeps its layers stays unlike the workers.** It does not, if it happens to be given the very
  micro-batch that changes a cache. Layers are now built anew after a few samples, and the process is replaced after 64 steps.
- **A mismatch must mean a wrong gradient.** A flipped bit in a worker's weights would also give one, and that fault
  needs no stop: the worker is evicted before its gradient counts. So samples are taken after the worker has checked its
  state, and the checker first compares its copy of the weights with the agreed hash.

## An outvoted update stopped the run

A rehearsal of the audit made one replica's update go wrong in a step whose update is sampled (one step in 32). The replicas' hashes differed, so the
update was discarded, as it should be. But the spot check of that update failed too, which stopped the run and put 100 sound steps in doubt.

A failed check of an update now counts only once the run has kept that update: when the next step commits, or a new layout starts from it. We considered
sending the sample one step later instead, but the run's last step would then commit before the answer came. `tests/worker/test_corruption.py` has the case.
