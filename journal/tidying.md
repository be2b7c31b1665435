# A newcomer's reading of all the code, and the bugs that it found

Work on speed, scale and faults had left files with two ideas, several words for one thing, and tricks that only their author could read.
Four people each read a part of `src/` as a newcomer would, and tidied it between d335429 and cbd48c0, on the condition that bits and speed stay as they were.
They split files and named fields, and decided against splitting the coordinator or merging the audits. The reading also found three ways to a wrong bit, so `src/` ended 600 lines longer.
[A later redesign](readable-step.md) went much further. The file names below are those at commit `fae5830`.

## What changed

| before | after |
|---|---|
| Five words for a worker that is suspected but not evicted, and two lists in each of three messages | One record, `Suspects`, and `coordinator/absentees.py` |
| `exact/probe.py`, 342 lines | 188, with `trial.py` and `refusals.py` |
| The planner's objective, the agent's signal handling and the store with timeouts lay in other files | Each has its own file |
| Commands built from tuples by position; 0 for "given up"; a fork that returned `None`, 0 or a status | Named fields, a named constant, a bool |

Losses and hashes were equal before and after for 27 jobs, and so were 208 random plans. In five alternating runs of local-12 each, on AMD EPYC, the median step took 1.24 s at d335429 (1.13 to 1.35)
and 1.20 s at 098c823 (1.17 to 1.27). That is no difference, and all ten ended on one hash.

## What we left

- **`coordinator/phases.py` grew,** from 403 lines to 416, as its commands got their field names. We thought of a file for each phase. But each phase starts
  the next and all share the same dozen fields, so that would be one class spread over three files.
- **No command-line flag was removed,** since each is documented and has a use. `--exchange torch-grid` lost on small models, but [should win on large ones](all-reduce-backends.md).
- **Three audits stayed in `tests/`,** with much the same structure. They shared no code on purpose. [They have since been merged](one-audit-harness.md).

## Wrong guesses

- **We expected to find only untidiness.** The reading found [three ways to a wrong bit and an export that did not load](one-optimizer-per-layer.md), all in
  unusual jobs. No fault test or audit could have found them: those vary the faults, and hardly the job. So `src/` ended 600 lines longer.
- **We took those fixes for safe.** A review that resumed the old code's runs on the new code found three valid jobs that the fixes had broken (f7f122f).
  Comparing hashes of fresh runs had shown none of them.
