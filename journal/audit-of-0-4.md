# An independent audit of 0.4

The auditor wrote none of the code under src/. The audit compared the manual's promises with those of bbf2f81a, and then recorded runs under faults with [`make audit`](../tests/audit/README.md), before and after the last fixes.

**No run had a wrong bit or lost a checkpoint.** After the last fixes, 7 runs had 84 faults, 2,250 steps and 459 checkpoints. One missed the time limit of a resume, and the others held every promise.

## The promises

The manual was rewritten for this version, and is much shorter. Each of the 114 promises of bbf2f81a was looked up in it. [The list](../tests/audit/PROMISES.md) now has all of them, each with its check, and 14 new ones.
None of the brief's promises had become weaker in silence.

| what had happened | promises | what was done |
|---|---|---|
| The sentence was lost, and the code still keeps it. | A stall between two calls is evicted (P12). Others save and load for the coordinator's host too (P29, P30). A checkpoint counts only if the coordinator finds every shard (P43), and outlives that coordinator (P79). A layout covers every layer (P45). A restarted worker is pinned (P85). Workers compare their rates (P89). A NaN of one machine leaves that machine out (P93). | Restored. |
| An exception was lost, so the manual promised more than the code does. | Code that spins between calls gets 24 times the timeout (P12). A host whose clean-up hangs exits 5 s after `--stop-timeout` (P36). An overtaken `saved` or `restored` is not printed (P44). | Restored. |
| The promise is weaker, and the changelog or the limits say so. | With three or more replicas, a stop in a stalled update may save nothing if one is lost (P36, P77). A run that has lost an entry of its ledger goes on only in a fork (P74). Loads no longer run ahead (P92). The loss of nearly all relays evicts healthy workers (P21, P34). | Nothing. |
| A limit moved from the README to the page of limits. | An eviction can be late where faults coincide (P10). | The README has it again. |

## What the harness lacked

It knew only equal hosts on CPUs, a list of layers, and signals. `--with` now adds a `model`, the stand-in for `cuda`, `unequal` hosts in racks, `orders` (`save`, `stop`, `drain` and `evaluate`), and resumes with another `future`.
These are switches, so that an old seed keeps its episodes. Twelve new planted faults show that the new checks can fail. With the first ten, the checker judged all 54 doctored copies of the record of seed 8115 rightly.

- **Memory.** A model that fills a host would make each step slow. So five layers each keep 256 MiB of untouched pages for their backward pass. The planner counts those, and they cost nothing.
  This checks the planner's choices, and not what a worker really uses. Under `gpipe` a small host may hold no such layer, so `unequal` takes `--schedule auto`.
- **A wrong guess.** With a scheduler, the preflight took 150 s of processor time, and the ballast was blamed first. The cause was the audit's own hook on the optimizer: the preflight walks all code that an optimizer can reach, and that led into psutil.
  The hook is now hidden. A user's optimizer that refers to a large library may pay the same.
- **Another future** begins at the first step that no worker has applied, by the job's own logs. One reference with the last schedule then judges all steps.

## The runs

Each run had a new seed, six hosts and four cores, on a machine with a load of 50 to 140. "All" is every feature but `cuda`. "Chosen" runs drew only the new episodes and `too_few`.

| commit | seed, store | with | faults | steps | checkpoints | verdict |
|---|---|---|---|---|---|---|
| d14d9341 | 8101, directory | | 14 | 375 | 76 | Held. |
| d14d9341 | 8101, S3 | | 10 | 300 | 61 | Held. |
| d14d9341 | 8102, directory | | | | | Stopped after two minutes, to free its cores. Not checked. |
| f062c9cc | 8111, directory | `model`, `cuda`, `unequal`, `orders` | 11 | 250 | 80 | Held. |
| b1483844 | 8112, S3 | all | 20 | 525 | 99 | Held. |
| bfe50a00 | 8113, directory | all, chosen | 28 | 475 | 55 | P118, through the recorder's fault. `evaluate` had become as strict as a resume, and the recorder gave it empty variables where the run had paths. Nothing else was broken. |
| bfe50a00 | 8114, directory | all, chosen | 2 | 75 | 15 | No verdict. The checker reports that P118, and P38: hosts took 57 s to start, while a test with 1,000 workers took the load above 500. |
| 2b1911f2 | 8115, S3 | all, `cuda`, chosen | 15 | 300 | 132 | Held. |

### After the last fixes

The commit is that of src/. 0f61f3ce is the release's, and differs from 05fb316f by two lines of the planner.

| commit | seed, store | with | faults | steps | checkpoints | verdict |
|---|---|---|---|---|---|---|
| 05fb316f | 8201, directory | all, chosen | 14 | 425 | 46 | Held, by the corrected checker. The first verdict was P118: `evaluate` refused a new schedule before the run had started with it, as the manual says, and the new check [was wrong](changed-tests.md#the-audits-features-for-04). |
| 05fb316f | 8202, S3 | all | 15 | 200 | 42 | Held. |
| 05fb316f | 8211, S3 | all, `cuda`, chosen | 9 | 300 | 61 | **P119's time limit was missed.** A resume with another schedule made its third step after 70 s, and has 60 s. Its bits were right. |
| 0f61f3ce | 8212, directory | all, `cuda` | 11 | 325 | 36 | Held. |
| 0f61f3ce | 8203, S3 | all, chosen | 8 | 425 | 86 | Held. |
| 0f61f3ce | 8213, S3 |  | 10 | 350 | 76 | Held. |
| 0f61f3ce | 8204, directory |  | 17 | 225 | 112 | Held. |

After a change to the job, even to `steps`, all hosts run the whole preflight at once. Six of them on four shared cores then took 28 to 49 s to start, against 8 to 20 s with an unchanged job.
That is the likely cause of the miss in seed 8211. It was not fixed, and the seed was not repeated. The manual gives no time for a resume.
In seed 8201, the refusal by `evaluate` blamed a schedule that depends on `steps`, which was not the cause.

## What this does not show

The job is tiny, and there are six hosts. The runs after the last fixes drew 26 of the 54 kinds of episode. No real GPU, loss of power or site was used. Only the learning rate was given another future.
About a third of the calls of `replay` compared nothing, since the run had pruned the checkpoint meanwhile. The checker did not notice the starvation in seed 8114, which slowed the hosts' starts and not its own sleeping thread.
