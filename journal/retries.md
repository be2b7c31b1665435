# Retrying errors in the user's code

**Problem.** Any exception on any worker ended the run. One `OSError` from `dataset[i]`, as a busy file server gives, cost
the whole job, although every other fault of one machine was survived.

**Design** (`coordinator/retries.py`). The worker reports the call, with its step and its example or micro-batch. The
coordinator halts and lays the step out without that worker's machine, or if the rest are too few, without its host process
or the worker alone. Those left out still hand over their state, so a sole holder costs no restore, and they rejoin as newcomers do.
Nobody is evicted when it raises: only a step that then completes elsewhere shows that the fault was not the job's.

## Options

Runs that failed, of 98 simulated in each scenario. They also have crashes and coordinator failovers.

| rule | two transient errors at most | one host always raises |
|---|---|---|
| fail at once, as before | 79 | 88 |
| retry in the same layout, three attempts | 0 | 81 |
| retry elsewhere, fail at the first repeat | 4 | 3 |
| retry elsewhere, three attempts | 0 | 0 |

The first repeat proves too little. The first and the last stage both load an example, the last only after the first has
succeeded, so one short outage can hit the same call twice. Retrying inside the worker would save the two halts, but
would hide a host that fails half its reads, and cannot undo half a backward pass. It was not built for workers. The
preflight and `reference` do retry a load in place, with the same seed, since they have nobody else.

The limits (3 steps of 100 for an eviction, 10 attempts at one step) are judgement, and were not tuned.

## Wrong guesses

- **Three attempts were not enough either.** In seed 21000000434 a bad host raised, a good one had a transient error in the
  same call, and the third attempt went back to the bad host. Now the host with most errors in a call does not count against the job if
  another has raised too. So a real bug takes three attempts on one host, six on two, and four on many.
- **An update's error is not cleared by its own step's votes.** After a restore that step is voted on again, so the job's bug
  was held against a healthy host (seed 22000000277). Such an error now belongs to the next step.

## Checked

`python -m tests.simulation --first N --runs 900` finds no violation for N = 20000000000 (transient errors), 21000000000
(a bad host, evicted in 745 runs) and 22000000000 (a bug, which ended 750 runs; in the rest none was planted).
Seeds 0 to 2999 give the same counts of events and paths as before. `tests/test_retries.py` uses real processes.

**Not done.** The counts live in the coordinator, so a successor lets a bad host back early, and needs three more errors to evict it.
In the preflight and in `reference`, an exception outside the data set is not retried.
A review left both as they are. A successor still evicts the host, and no bit depends on when. The preflight and `reference` have no other
worker to tell a transient error from a bug, and their failure costs a run no trained step.
