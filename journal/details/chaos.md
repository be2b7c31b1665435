# Fault injection in detail, at `bbf2f81a`

These passages [left the manual](../manual.md), and are not kept up to date.

## The faults

By default the faults are a seeded random sequence, the *storm* of [the benchmarks](../../benchmarks/README.md#settings), with its times scaled to `--deadline`.
`--seed` and `--gap` change it. `--harsh` adds hosts that leave, cuts between two hosts, the loss of a whole stage, and power loss.
`--faults FILE` takes a list instead. Hosts are numbered from 0, and `at` is in seconds from the first step:

```
{"at": 5, "kind": "freeze", "hosts": [1], "seconds": 12}
{"at": 30, "kind": "cut", "hosts": [2], "peers": [3], "direction": "out"}
{"at": 60, "kind": "stage", "stage": 1, "forever": true}
{"at": 70, "kind": "join"}
{"at": 90, "kind": "leave", "coordinator": true}
```

| kind | what is done |
|---|---|
| `crash`, `eighth`, `coordinator`, `stage` | SIGKILL to every process of, respectively, one host, an eighth of the hosts, the coordinator's host, or all hosts of a stage. |
| `power` | SIGKILL to all hosts and to etcd, which comes back empty. Unlike in a real power loss, the disk keeps unsynced writes. |
| `freeze` | SIGSTOP to every process of a host. |
| `slow` | The host is stopped for 5 ms out of every 10. |
| `cut` | The host's packets are silently dropped. `direction` is `both`, `in` or `out`. The cut is from `peers`, or by default from all hosts and etcd. |
| `leave` | SIGTERM to a host. |
| `join` | A new host starts. |

If a host is still under another fault, a healthy host gets the new fault instead. Once the run has been stalled for
`--hold-after` seconds, further faults wait, since a fault could free a hung run and so hide the hang.

## How the promises are checked

`verify` checks the first three promises. The fourth is checked from the fault log: a faulty worker must be `evicted` within the
deadline of its own fault, plus 0.1 s for scheduling. So must one end of a cut between two hosts, if their workers are all of a stage, or of two neighbouring stages.
No host, even one that is cut off, may show the eviction of a worker that no fault touched. No host may show that of a dead worker twice. A wait stops counting once every host is down, or once both etcd and the coordinator are.

A `--deadline` under 5 s [has no room for an election](failures.md#the-coordinator-and-etcd). If one of these obstacles comes before an eviction is due, the eviction may come up to 1.7 s after it has ended:

- The coordinator is struck.
- No host is up that has been in a layout.
- etcd is away, and the coordinator or half of the hosts are lost.

If half of the hosts are missing, that is 1 s plus three [doubt timeouts](../deadline.md#a-coordinator-suspects-itself): 2.05 s at a deadline of 1 s.
Whatever the obstacle, the run must pause or go on without the worker within the deadline. If the coordinator was lost too, that counts from 2.5 s after the last fault that disabled a host, when its claim has expired.
The longest waits with and without a coordinator fault are printed.

`DIR/chaos/` keeps the fault log, the events, the hosts' output, and the reference run.

The hosts share this machine's cores. If there is a core for each worker, `chaos` [rotates the workers over the cores](../step-overheads.md),
as a host with many workers does. Hosts are forked from a process that has already imported PyTorch, so a host returns sooner than a real machine would. Add `--cold`
when you measure goodput.
