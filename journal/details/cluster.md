# Clusters in detail, at `bbf2f81a`

These passages [left the manual](../manual.md), and are not kept up to date.

## How a host enters the run

A **launch** is one cluster's right to write to the run. It is an entry in the run's ledger, with the flags and a random id, from which the keys of all connections derive.

- **If the last launch is alive,** a new host creates an empty file in DIR, and joins once the coordinator or one of its workers has found that file, and the coordinator has connected back to it. So a copy of DIR cannot join the original.
- **Otherwise** the host appends a new launch. Of hosts that start together, one succeeds and the others join it.
- **A host of an earlier launch** can save nothing more. When it finds that out, it drops its state and starts again. So does a host whose DIR has lost an entry of the ledger, as when a backup is put back.

| a starting host finds | it |
|---|---|
| a run that was stopped, finished or failed, or whose processes were killed | launches at once |
| machines that do not answer | launches after one `--deadline` of silence, or 5 s if that is less |
| a process that is frozen | launches after 10 s, or two deadlines if that is more. It waits twelve deadlines if the run has unsaved steps, which are lost after that. |
| a live run whose coordinator it cannot reach or be reached by, or none of whose hosts can read the store | warns, and waits |
| a live run that is paused, or has no coordinator, and keeps writing to this DIR | joins after as long, once a member has answered it through DIR, and may be elected |
| a live run with another etcd in this DIR, or with this etcd in another DIR | waits twelve deadlines, and exits 2 |

### Mounts, backups and copies

A bare mount point looks like a new directory, and an old copy looks like the run. A host waits twelve deadlines for its mount, and then exits 2, in each of these cases:

- `/etc/fstab` or an enabled systemd unit names a mount at or above DIR that is not mounted. This holds for `run` too.
- etcd remembers another run at this path, or a later entry of this run's ledger than DIR has.
- This host remembers that, in its own note. An old copy is refused at any path, and with any token.

A first host that knows none of this begins a new run, or resumes the old copy. It exits 2 as soon as a host with the real run starts, unless a second host has joined it,
its new run has ended, or its copy has saved as far as the real run. The real hosts then exit 2, and need `--forget-run`. The real store is never touched.

| to | do this |
|---|---|
| begin again in a DIR that you deleted, or use a backup | Add the `--forget-run ID` that the refusal names. It forgets only that entry, so it is safe to leave in a service file. A deleted DIR needs no flag if its run had ended and etcd was emptied too. |
| move a run | Stop it, and give all hosts the new path. Once the run has gone on there, that cluster refuses the old copy. So does a later job of `deploy/slurm.sh`, if the nodes share your home. |
| train a copy as well as the original | Give it another etcd, or with `deploy/slurm.sh` export another `UNBROKEN_CLUSTER`. That names the cluster in the hosts' notes, and is `slurm` by default. The copy gets keys of its own. |
| keep a checkpoint permanently | `unbroken export` it, or copy the whole directory while the run is stopped. |

## etcd in production

Run three members on machines that do not train, and list them all in `--etcd`. Write each as `HOST:PORT` or `http://HOST:PORT`. Give each
`--auto-compaction-retention 1h`, or it fills up and refuses writes. etcd needs no backups. `unbroken run` starts the etcd 3.5.1 that comes with Unbroken.
That version can lose writes in a crash, so run a newer one for a cluster.

For TLS, start the members with `--cert-file`, `--key-file` and `https://` URLs, and write `--etcd https://a:2379,...`.
Hosts read the same variables as `etcdctl`, and use them only with `https://`:

| variable | meaning |
|---|---|
| `ETCDCTL_CACERT` | The authority that signed the members' certificates. Default: the system's authorities. |
| `ETCDCTL_CERT`, `ETCDCTL_KEY` | The host's own certificate, if etcd has `--client-cert-auth` and `--trusted-ca-file`. A member's certificate must then also be valid as a client certificate. |
| `ETCDCTL_USER`, `ETCDCTL_PASSWORD` | A login. With logins enabled, etcd rejects a host's certificate that has a common name. |

The etcd user needs one permission. These commands ask for the passwords:

```sh
etcdctl role add unbroken
etcdctl role grant-permission unbroken --prefix readwrite /unbroken/
etcdctl user add unbroken
etcdctl user grant-role unbroken unbroken
etcdctl user add root
etcdctl auth enable
```

Each request opens a new connection, so TLS [costs etcd much more](../launching.md) than plain HTTP. No step waits
for etcd, but TLS has not been tried with hundreds of hosts.

## The store in production

The store is the only thing that must outlive the hosts. Give each run its own directory or prefix, with room for
[one checkpoint more than it keeps](checkpoints.md).

- **S3** must honour `If-None-Match` on writes, and show a write at once to reads and listings. If a gateway may repeat a request that it has acknowledged, the server must honour `If-Match` too. We test with SeaweedFS.
  Hosts need permission to get, put, list and delete under the prefix. Use an `https` endpoint. Let no lifecycle rule expire a
  run's objects. If the bucket keeps versions, expire the old versions, since the status file is rewritten constantly.
- **S3 credentials** come from `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY` and `AWS_SESSION_TOKEN`, or else from the host's role.
  `AWS_PROFILE` and `~/.aws` are not read. To use a profile, first run `eval "$(aws configure export-credentials --format env)"`.
- **A shared directory** must support hard links, atomic renames, and an `fsync` that reaches the disk. Network file
  systems have not been tested.
- **Every host checks at its start** that the store refuses to create a file twice, and exits 2 if not. A host needs room for a small file to start.
- **Each host keeps a few notes** in `$XDG_STATE_HOME/unbroken`, or `~/.local/state/unbroken`: the checks that a job has passed, the last entry that it saw in DIR, and any failed spot check that the store could not be told of.
  Put that folder on a disk that lasts, and not on the store's mount. A host that cannot write there trains without notes.
  If the folder is silent for 10 s, the host warns and starts. A failed check that it then finds there stops the run. `export` refuses while the folder is silent.

## Hundreds of hosts

Only [older versions](../older-benchmarks.md#results-on-512-and-1000-hosts) have run on so many machines, and the measurements here are theirs.

Start all hosts at once, with the same command. If more than 32 are starting, about six go first. The others follow at up to 200 a second once the run has a coordinator,
and each makes about 90 requests to the store and etcd. The first layout waits for all of them, unless none arrives for four deadlines, or for one if at most 2% are missing.

If you can, add two or three hosts with `--workers 0`. They are preferred in an election. That matters because
a coordinator slows a worker that shares its core, and a coordinator that shares a core with many workers [loses contact with the run](../relays.md#on-a-real-network).

With more than 128 workers, the coordinator makes some hosts **relays**: one for every 64 hosts and workers counted together, and at most one
host in three. `--fan-in` changes the 64, and with it the 128. `unbroken status` lists the relays. A relay batches its group's
heartbeats and votes for the coordinator, and copies the coordinator's commands and events to the group. It is a separate process, which needs one more port and a
file descriptor for each connection, and exits once it has been replaced. Only the relays, and
hosts that coordinate or have no workers, stay connected to the coordinator and elect its successor.

Every other host is given two relays, or three if there are more than six. If the first dies, stalls or is cut off, the host switches to another, at once or within a fifth
of `--deadline`, and stays there. If all are gone, the host connects directly to the coordinator after about half a deadline. So losing a relay's host evicts only
that host's own workers, and after losing the coordinator only the relays have to reconnect.

Above 128 workers, some intervals also grow gradually with the size of the run ([measurements](../scale.md)):

| at the default deadline | up to 128 workers | 1,000 workers |
|---|---|---|
| a worker sends a heartbeat every | 0.125 s | 0.5 s |
| the run continues without a frozen worker after | 0.44 s | 1.75 s, or 3.5 s while several hosts are late |
| hosts suspect a silent coordinator after | 0.75 s | 1 s |
| a worker writes its evidence for `verify` every | 5 s | 20 s |
| a `layout` event follows the eviction of a worker that was already out of the layout | yes | no |

The deadline itself never grows. During an election the relays tell the [watchers](failures.md#a-worker) which workers are running.
A watcher or the last coordinator's host wins if it can, since its paths to the relays are open. If another host wins, the workers that the watchers see have 1.8 deadlines to reach it.

If the network is too slow for that, healthy workers are evicted on time, and rejoin. A new link between two
workers has 4.5 s to carry its first packet. **If first packets can take seconds on your network, raise `--deadline`.**

The relays, about eight other hosts, and the hosts without workers may start an election. If a fault takes down all of those too, 24 more
may after 0.3 deadlines, 96 more after 0.5, and all after one.

A host that may raise its priority (as root, or with `CAP_SYS_NICE`) runs its heartbeats, relay and coordinator at a higher priority than
training. Without that right, do not give a host more workers than cores, or an election may outlast the deadline.

## A model that no host can hold

The number of stages follows from `--memory`. Its default is 85% of the host's memory, or of its cgroup's limit, divided among the host's workers, or 85% of the limit on each process if that is lower. With AdamW in float32, a
worker needs 20 bytes per parameter, plus about 0.7 GiB. The first and the last stage also hold three copies of a micro-batch while they load it. `unbroken plan` gives the figure for your job.

- Set `--max-stages` to at most half the number of workers, if every layer must have two replicas.
- A worker keeps [copies of its peers' checkpoint shards](checkpoints.md#when-hosts-are-lost) in `TMPDIR`, and its own too when memory is short. That must be a disk, not a `tmpfs`. While a large tensor goes from there to S3, its file counts as resident, though the kernel can take those pages back.
- With no memory to spare, the other workers wait while a new one loads, and an interrupted step is computed from its start.
- Layers move one at a time. If a worker's old and new layers do not fit together, it frees each old one once its receivers have it, so a quiesce loses nothing.
  Full workers that trade layers in a ring need room for one more layer each. The planner avoids such moves if it can.
- Set `--stop-timeout` to more than two checkpoints take. A stop [may finish one](checkpoints.md) that is under way.

## Addresses

By default, a host listens on free ports, at the local address of its route to etcd. If that route is loopback because etcd runs on the same machine, and the machine has several networks, the host waits to see at which address another host reaches etcd. Every host must be able to reach every other.

| flag | use |
|---|---|
| `--advertise HOST` | The name or address at which other hosts reach this one, if that is different. While the name server does not answer, other hosts use the name's last address. Those that know none cannot reach this host. |
| `--bind ADDRESS` | The address to listen on, or the name of an interface, such as `eth0`. |
| `--ports LOW-HIGH` | The ports to use behind a firewall. A host takes one for each worker and two more, and another if it runs a relay. `--exchange torch` ignores this range for Gloo's connections. |

A starting host connects to its own address. If it cannot, it warns and never coordinates, but joins if the coordinator reaches it, as through NAT. If there is no run to join, or its name is unknown, it waits and then exits 2.

A starting host waits twelve times `--deadline` for etcd and the store, but exits at once if etcd rejects its credentials.
