# Watching a run without slowing it

A dashboard, metrics and TensorBoard files may cost 1% of the goodput, also on 1,000 one-core hosts. Nobody looks at
999 of those, and any of them may die. The options below were weighed, not raced: only the chosen ones were built.

## The dashboard

| where it could run | why not |
|---|---|
| in the coordinator | A visitor would share an interpreter lock with every commit, and the address would move at each failover. |
| in a thread of each host, fed by its events | It would share that lock with the host's heartbeat, and a host that joined late has not heard the past. |
| in a process on each host, always | 25 MiB and an idle interpreter, a thousand times. |
| **in a process that starts at the first visit, and reads the store** | Chosen. The host holds the socket, and a thread that sleeps in `poll`. The same code serves a past run. |

The page is plain JavaScript and SVG, since it must work with no internet and there is no build step. The server keeps
at most 600 slices of the history, and joins neighbours when it runs out. So the answer does not grow with the run.

## TensorBoard

The usual writer appends from the trainer. Here steps are reported again after a restore, a coordinator dies with
points unwritten, two can be in office at once, and S3 cannot append. So the files are made from the history, which has
no gap, and never changed. File N is written with create-if-absent, and names the place in the history where it ends.
A writer needs no lock and no memory, and can be killed at any time. The price is many small files, so the wait between
them grows from 30 s to ten minutes.

## Costs

Processor time on a busy shared machine, with the store in memory. The long run is recorded by `tests/weeks.py`, and
lacks the examples' indices, which are most of a real history.

| | to start | each look, every 2 s | memory | answer |
|---|---|---|---|---|
| a live run on 2 workers | 0.13 s | 2 ms | 25 MiB | 11 kB |
| 1,000 workers, 180,000 steps, 233 segments | 1.3 s | 10 ms | 30 MiB | 205 kB |

One TensorBoard write took 0.35 s, on one host: 1.2% of a core at first and 0.06% in a long run, at nice 10. `--help`
took 0.10 to 0.18 s. The goodput with and without all this was not compared, as the machine's noise was far above 1%.
Each look lists the history, which will be slow on S3 with tens of thousands of segments. That was not measured.

## What looking at it found

- A healthy run showed as stale, since a busy disk held up its writes for 30 s. The banner had said that the run was
  killed or could not reach its store. It now names a slow store first.
- In that run the banner was green while a save hung. It now turns amber on a warning that is newer than the last save.
- The test of `--help` caught NumPy, which a change to the planner had pulled in, within minutes of being written.
