# The planner's numbers

**The problem.** The planner ranks layouts by a formula (`plan/drafts.py`), whose constants were guesses. Its inputs are
layer times from a short survey, which under load once put 6 equal blocks on one stage and 2 on another.

## Constants

From the [races](../benchmarks/results/races.txt) on desk. They are rough, and only have to rank layouts.

| constant | guess | now | from |
|---|---|---|---|
| a letter within a host, for each end | 1,500 MB/s | 600 | going from one lap to two and four cost 0.75 ms in other threads for each letter of 256 KiB, and more in the passes |
| a letter between hosts | 400 MB/s | 350 | that, plus 1.1 ns a byte for encryption. Not checked on a cluster |
| clearing, norm, update and hashes | 600 MB/s | 350 | 20-30 ms for 6.4 MB of sums |
| the share of the bubble that splitting removes | up to 0.6 | 0.1, or 0.35 in a V | `schedule.timeline`, with 12% added to a split pass |

Letters became cheaper after this, and the constants were left. With them `auto` takes zb-v with two laps on desk and
gru, which won both races, and zb-h1 on convnet. The predicted share on desk is 0.76; races gave 0.69 to 0.75.

**Corrected on [64 hosts](errands.md).** A second lap added 0.5 s to a worker's passes, for 128 more letters of 512 KiB
sent or received, so a letter between hosts now counts at 150 MB/s. Bubbles count 1.4 times, as measured on desk, and steps
on separate hosts 1.1 times. The formula also left out that a small pool needs several turns to start a large one. That is why
it once proposed a pool of 32 beside pools of four.

## A steadier survey

- The clock stops while the thread waits for a core (`/proc/thread-self/schedstat`).
- Layers with the same builder, arguments and sizes get their median time, whatever each measured. The first and last
  layers are left out, since they include the data set and the loss.

Since then every run of desk and gru began with even cuts, also in surveys at a load average above 100 on 32 cores.

**Still noisy:** layers that all differ have nothing to be compared with. Three surveys of convnet gave three sets of
cuts, with shares of 0.699, 0.694 and 0.639. Nothing corrects a layer's time from real steps. And one survey of desk
found nothing worth putting off, and so chose `interleaved`, which costs little.

## The time to plan

| workers | 12 | 64 | 512 |
|---|---|---|---|
| ms, first plan or after a change of speed | 10-14 | 40-57 | 188-216 |

## Memory

On an Intel machine, a desk worker in zb-v was predicted at 627 MiB and peaked at 612. That prediction leaves out what
repairs may keep. The AMD machine's workers peaked at 490 MiB; we did not read its prediction, which starts from a
footprint measured on each host.
