# Launching

Schedulers treat a job's tasks as one. We need a dead host started again alone, and a stop that leaves time to save.

## Slurm

Slurm cannot start one task of a step again, so `deploy/slurm.sh` gives each node a step of its own, in a loop. A loop
inside the task would die with it.

A preemption with a grace time sends SIGTERM to the steps only, so the hosts save, and the script lives to put the job
back in the queue. `scancel` sends it to the script too, which therefore never brings a cancelled job back. `srun` then
prints "forcing job termination", and we feared that it would kill the save. One that took 2.7 s came through.

Our first test lifted Slurm's hold on a job that was put back, to spare two minutes. It passed once, and then failed four
times in four: a job that starts again at once is killed, with "Job credential revoked". The test now leaves the hold
alone, and shortens it with `cred_expire`. The failure also showed an etcd that outlived the script, which now ends it.

The signal before the time limit, and a node that dies, have not been tested.

## Kubernetes

None of this has run on a cluster. A Deployment would start finished pods again for ever, so the hosts are a Job. A
`podFailurePolicy` could end it when the job has a bug, but with one, a pod is replaced only once it is seen to have
ended, and one on a dead node is not.

## etcd with TLS

Credentials come from `etcdctl`'s variables, so they are on no command line, and one environment serves both programs.
They are used only with `https://`, so no password goes out in the clear, and none goes to the private etcd of `run`.

One read from etcd 3.5.1 on loopback, as the median of 50 on a shared machine:

| plain | TLS, a client's certificate and a login | the same, for a process that has yet to log in |
|---|---|---|
| 1.0 ms | 18.6 ms | 110.5 ms |

So a starting host that is turned down ends at once, and does not try its password five times a second.

We expected etcd to say that a login is missing. With client certificates it says "permission denied" instead.
