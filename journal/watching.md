# A dashboard and TensorBoard files that do not slow the run

A dashboard, metrics and TensorBoard files may cost at most 1% of the training speed, even on 1,000 one-core hosts. Nobody looks at
999 of those hosts, and any of them may die. We weighed running the dashboard in the coordinator, in a thread of each host, or in a process of its own, and built a process that starts
at the first visit and reads the store. With twelve workers, watching took at most 0.4% of the cores, and no slowdown showed within the noise.

The options below were compared by reasoning. Only the chosen ones were built.

## The dashboard

| where it could run | assessment |
|---|---|
| in the coordinator | A visitor would share an interpreter lock with every commit, and the address would move at each failover. |
| in a thread of each host's agent, fed by its events | It would share that lock with the host's heartbeat, and a host that joined late has not seen the earlier events. |
| in a process on each host, always | 25 MiB and an idle interpreter, a thousand times. |
| **in a process that starts at the first visit, and reads the store** | Chosen. The agent holds the socket, and a thread that sleeps in `poll`. The same code serves a finished run. |

The page is plain JavaScript and SVG, since it must work with no internet and there is no build step. The server keeps
at most 600 slices of the history, and merges neighbouring slices when it runs out. So the response does not grow with the run.

## TensorBoard

The usual TensorBoard writer appends to a file from the trainer. Here steps are reported again after a restore, a coordinator dies with
points unwritten, two coordinators can lead at once, and S3 cannot append. So the files are made from the run's history, which has
no gap, and are never changed. File N is written with create-if-absent, and names the place in the history where it ends.
A writer needs no lock and no memory, and can be killed at any time. The price is many small files, so the wait between
them grows from 30 s to ten minutes.

## Costs

Processor time on a busy shared machine, with the store in memory. The long run is recorded by `tests/support/large_run.py`, and
lacks the examples' indices, which are most of a real history.

| | to start | each refresh, every 2 s | memory | response |
|---|---|---|---|---|
| a live run on 2 workers | 0.13 s | 2 ms | 25 MiB | 11 kB |
| 1,000 workers, 180,000 steps, 233 segments | 1.3 s | 10 ms | 30 MiB | 205 kB |

One TensorBoard write took 0.35 s, on one host: 1.2% of a core at first and 0.06% in a long run, at nice 10. `--help`
took 0.10 to 0.18 s.
Each refresh lists the history's segments, which will be slow on S3 with tens of thousands of them. That was not measured.

## What it costs on local-12

**No slowdown showed, but the noise is too large to prove the 1%.** A machine's speed drifts, so two runs of local-12 went at
the same time, under `taskset` on cores 0-11 and 16-27 of an otherwise idle 32-core virtual machine (AMD EPYC, `46eacbf`).
One had `--dashboard off`. The other had `--tensorboard --dashboard PORT`, and a script that was free to use any core
fetched `/view.json` and `/metrics` every 2 s. Each pair ran for about a minute. The times are means after step 8.

| cores of the watched run | steps | off, s a step | watched, s a step | change | server, processor s |
|---|---|---|---|---|---|
| 16-27 | 9-37 | 1.490 | 1.369 | -8.1% | 0.29 |
| 0-11 | 9-41 | 1.352 | 1.376 | +1.7% | 0.23 |
| 16-27 | 9-42 | 1.344 | 1.297 | -3.5% | 0.25 |
| 0-11 | 9-42 | 1.372 | 1.336 | -2.6% | 0.24 |
| 16-27 | 9-45 | 1.210 | 1.185 | -2.1% | 0.25 |
| 0-11 | 9-45 | 1.184 | 1.189 | +0.5% | 0.21 |

The mean is -2.3%, the range -8.1% to +1.7%, and the 95% interval of the mean -5.9% to +1.3%. Watching cannot make a run
faster, so that is noise: cores 16-27 were the faster side in five pairs of six. Both runs of a pair had the same hash.

Processor time is a more precise measure. The server's time includes 0.11 to 0.17 s to start. The TensorBoard writer ran once in each pair, and was not
timed alone: the agent's finished child processes took 1.6 to 2.4 s, which also counts those of its start. (On a tiny job, on another
machine, that was 0.49 s before the write and 0.45 s for it.) Even so, server and children together took at most 0.4% of
the 12 cores. That is no bound on the goodput, since a step can wait for the one worker that shares a core with them.

## What looking at the dashboard found

- A healthy run showed as stale, since a busy disk held up its writes for 30 s. The banner had said that the run was
  killed or could not reach its store. It now names a slow store first.
- In that run the banner was green while a checkpoint hung. It now turns amber on a warning that is newer than the last checkpoint.
- The test of `--help` caught an import of NumPy, which a change to the planner had pulled in, within minutes of being written.
