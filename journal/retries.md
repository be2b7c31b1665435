# Retrying errors in the user's code

Any exception on any worker used to end the run: one `OSError` from `dataset[i]`, as a busy file server gives, cost the whole job.
A retry has to tell a transient error from a bad host and from a bug in the job. We simulated four rules, which differ in where a step is retried and how often.
Retrying on other hosts, for three attempts, failed none of 98 runs in either scenario, where failing at once failed 79 and 88.

## Design

The worker reports the call that raised, with its step and its example or micro-batch (`coordinator/retries.py`). The
coordinator quiesces the workers and lays the step out without that worker's machine. If the remaining workers are too few, it leaves out only the workers of that agent,
or only that worker. The workers left out still hand over their state, so a layer's only holder costs no restore, and they rejoin as new workers do.
No worker is evicted when it raises: only a step that then completes elsewhere shows that the fault was not the job's.

## Options

The table counts the runs that failed, of 98 simulated in each scenario. The runs also have crashes and coordinator failovers.

| rule | two transient errors at most | one host always raises |
|---|---|---|
| fail at once, as before | 79 | 88 |
| retry in the same layout, three attempts | 0 | 81 |
| retry elsewhere, fail at the first repeat | 4 | 3 |
| retry elsewhere, three attempts | 0 | 0 |

A first repeat of the error proves too little. The first and the last stage both load an example, the last only after the first has
succeeded, so one short outage can hit the same call twice. Retrying inside the worker would save the two quiesces, but
would hide a host that fails half its reads, and cannot undo half a backward pass. It was not built for workers. The
preflight and `reference` do retry a load in place, with the same seed, since they have no other worker.

The limits (3 steps of 100 for an eviction, 10 attempts at one step) are judgement, and were not tuned.

## Wrong guesses

- **Three attempts were not enough either.** In seed 21000000434 a bad host raised, a good one had a transient error in the
  same call, and the third attempt went back to the bad host. Now the host with most errors in a call does not count against the job if
  another host has raised too. So a real bug takes three attempts on one host, six on two, and four on many.
- **An error in an update is not cleared by its own step's votes.** After a restore that step is voted on again, so the job's bug
  was blamed on a healthy host (seed 22000000277). Such an error now belongs to the next step.

## How it was checked

`python -m tests.simulation --first N --runs 900` finds no violation for N = 20000000000 (transient errors), 21000000000
(a bad host, evicted in 745 runs) and 22000000000 (a bug, which ended 750 runs; in the rest none was planted).
Seeds 0 to 2999 give the same counts of events and paths as before. `tests/coordinator/test_retries.py` uses real processes.

## Not done

The counts live in the coordinator, so a new coordinator lets a bad host back early, and needs three more errors to evict it.
In the preflight and in `reference`, an exception outside the data set is not retried.
A review left both as they are. The new coordinator still evicts the host, and no bit depends on when. The preflight and `reference` have no other
worker to tell a transient error from a bug, and their failure costs a run no trained step.
