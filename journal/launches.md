# Launches: a host no longer guesses which run it is in

**Problem.** Nothing recorded who may write to a run's directory. A starting host inferred it from the claim and a salt in etcd, a registration for each path,
a lease that followed the status, its own notes, and which files it lacked. Each new fault added a rule, and nine bugs stayed open: two clusters that start at once,
a backup that nobody recognises, a moved run, and several kinds of copy.

**Result.** A launch is an entry in the ledger. A host joins one by a proof, or appends the next. [The manual](details/cluster.md#how-a-host-enters-the-run) has the rules,
and `agent/joining/launching.py` the code. Eight of the nine are closed. [The ninth](bugs/late-mount-and-an-emptied-etcd.md) remains only for a mount that a script makes.

## Who takes the proof

A new host creates a file with a random name, and a member has to find it.

| option | why not, or why |
|---|---|
| Every agent listens on a port of its own | One more port on each host, which a range of `--ports` need not have. The newcomer would also need their addresses. |
| Members poll the store for such files | A listing from each of 1,000 hosts, all the time. And a host that nobody can reach would pass. |
| The newcomer watches the status change | It needs no write, but a copy that `rsync` keeps fresh passes, and a cached mount fails. It is kept for one case: see below. |
| **The coordinator reads it** | It has a port and is named in etcd. If the host has to ask again, a worker of another host reads too, since a coordinator that lacks the store resigns only when a checkpoint is due. |

The proof first went one way only. An independent reader put a larger newcomer behind a firewall that lets it call out, and it took the run. Barring it from elections was tried next, and its workers still got the others evicted as cut off.
So the coordinator connects back, and a host that it cannot reach starts no worker.

The file is empty, so a full disk usually takes it. It lies in `ledger/`, because a folder that comes and goes could be cached as absent.

The cost is that no host joins while every member lacks the store. [That trade was refused once](bugs/copies-of-a-run-share-their-keys.md). The two hosts, the copy's and the honest one, see exactly the same.

## How long to wait before a new launch

The first design waited 10 s whenever no member answered. That would have added 10 s to each restart after a kill, where 11de66a waits for nothing.
So the status lists one worker's address for each host, and the newcomer connects to them. The kernel of a frozen process still accepts, and that of a killed one refuses.
A firewall refuses too, so a refusal from another machine counts only if the status has also stood still for 3 s. A look before the preflight makes those seconds free.

Three wrong guesses were found by the audit's episodes and by older reproducers:

- **Silence in etcd and in the status is not death.** In `misfit_newcomer` the coordinator is killed while the other hosts are cut off from etcd, and the newcomer from them.
  They hold the state and write nothing, so a newcomer with a mistyped flag would have superseded them, and they would have exited 2. Hosts without a coordinator now rewrite one small file (`agent/joining/beacon.py`).
  Each writes only if nobody else has since its last look: 100 hosts make 3 writes in 300 looks. The host that has just launched does the same, or a slow listing of a long history would let the others supersede it, for ever.
- **A port that accepts may be more than a frozen process.** With only the agents frozen, a newcomer with another `--deadline` waited, launched, and cost the run its steps, which 11de66a had kept.
  Such a host now also tries the launch's handshake on those ports. A worker that completes it is running, and the newcomer exits 2 at once.
- **Life is not always worth waiting for.** A first host behind a firewall, or a last host that has lost etcd, would keep every other host out. Superseding it was tried first, and makes two such hosts restart each other without end.
  Instead, a host joins if the launch has been paused or without a claim for 10 s, while that host's store kept changing. The usual election then decides, and nobody drops any state.

## What was meant to go, and stayed

- **`agent/following/standing.py`** lost its rules for other flags. Its rule for size stays. A member that was cut off trains alone, forgets the others, and is not weak if it wins an election. That has nothing to do with newcomers.
- **A lone first host still gives way** (`provisional` in `agent/joining/last_entry.py`). Without that, one new host with a late mount would lock the whole cluster out after etcd was emptied.

## Telling a bare mount point from a new directory

`unbroken init` would settle it, but a `join` line has to start a run. Missing folders above DIR prove nothing, since `--dir runs/a` has always made them.
An empty folder on the root file system is also what `mktemp -d` gives. Only the machine's own list of mounts is certain, so `/etc/fstab` and enabled systemd units are read.

## Measurements

Hosts as threads of 7 processes enter one new run at the same instant, with a real directory, etcd and sockets (`tests/support/launches.py`), on a busy 32-core machine. One run each.

| hosts | launches | median host is in | last | for each host: requests to etcd, reads, writes |
|---|---|---|---|---|
| 14 | 1 | 0.4 s | 0.5 s | 19, 91, 1 |
| 100 | 1 | 1.0 s | 1.1 s | 13, 75, 1 |
| 1,000 | 1 | 8.6 s | 10.0 s | 10, 56, 1 |

The last row is bound by the 7 interpreters, at 39 ms of CPU for each host. It says that the hosts converge, and not how fast 1,000 machines would.

In a `run`, the store's probe and the launch take about 0.08 s together. From the command to the first step, a tiny job took these seconds on two cores of that machine, in turns with 11de66a.
The later version also has the sealed update and pinned data, and this does not separate their share.

| start | 11de66a | with launches |
|---|---|---|
| `run` | 3.9, 5.4, 3.7 | 4.9, 5.1, 3.9 |
| the first `join` | 4.4, 4.6, 4.2 | 5.3, 5.1, 5.7 |
| a second `join`, to `started` | 4.0, 3.5, 3.7 | 4.3, 3.9, 4.1 |
| a `join` just after all hosts were killed | 5.3, 4.4, 4.3 | 5.4, 5.1, 5.2 |

The first such timing showed that the agent had come to import PyTorch, which cost 1.3 s. A test now forbids that.
