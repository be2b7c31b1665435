# The last tidying

## The problem

Work on speed, scale and faults had left files with two ideas, several words for one thing, and tricks that only their author could read.
Four people each read a part of `src/` as a newcomer would, from d335429 to cbd48c0. Bits and speed were to stay as they were.

## What changed

| before | now |
|---|---|
| Five words for a worker that is missed but not evicted, and two lists in each of three messages | One record, `Suspects`, and `coordinator/absentees.py` |
| `exact/probe.py`, 342 lines | 188, with `trial.py` and `refusals.py` |
| The planner's price, a host's signals and the impatient store lay in other files | Each has its own |
| Orders built from tuples by position; 0 for "given up"; a fork that returned `None`, 0 or a status | Named fields, a named constant, a bool |

Losses and hashes were equal before and after for 27 jobs, and so were 208 random plans. In five alternating runs of desk each, on AMD EPYC, the median step took 1.24 s at d335429 (1.13 to 1.35)
and 1.20 s at 098c823 (1.17 to 1.27). That is no difference, and all ten ended on one hash.

## What we left

- **`coordinator/phases.py` grew,** from 403 lines to 416, as its orders got their field names. We thought of a file for each phase. But each phase starts
  the next and all share the same dozen fields, so that would be one class spread over three files.
- **No flag of the command went,** since each is documented and has a use. `--exchange torch-grid` lost on small models, but [should win on large ones](exchange.md).
- **Three audits are in `tests/`,** with much the same parts. They share no code on purpose.

## Wrong guesses

- **We expected to find only untidiness.** The reading found [three ways to a wrong bit and an export that did not load](one-optimizer-per-part.md), all in
  odd jobs. No storm or audit could have: they vary the faults, and hardly the job. So `src/` ended 600 lines longer.
- **We took those mends for safe.** A review that resumed the old code's runs on the new found three valid jobs that they had broken (f7f122f).
  Comparing hashes of fresh runs had shown none of them.
