# Launching on Slurm and Kubernetes, and with an etcd that uses TLS

Cluster schedulers treat a job's tasks as one unit. Unbroken needs a dead host to be restarted alone, and a stop that leaves time to write a checkpoint.
On Slurm we give each node its own job step in a restart loop, since a loop inside the task would die with it. On Kubernetes we use a Job and not a Deployment.
The Slurm script is tested, and a checkpoint that took 2.7 s survived a stop by Slurm. The Kubernetes files have not run on a cluster.

## Slurm

Slurm cannot restart one task of a job step, so `deploy/slurm.sh` gives each node a job step of its own, in a loop. A loop
inside the task would die with the task.

A preemption with a grace time sends SIGTERM to the job steps only, so the hosts write a checkpoint, and the script survives to requeue the job.
`scancel` sends SIGTERM to the script too, so the script never requeues a cancelled job. `srun` then
prints "forcing job termination", and we feared that it would kill the checkpoint. A checkpoint that took 2.7 s completed.

Slurm holds a requeued job for two minutes, and our first test lifted that hold to avoid the wait. The test passed once, and then failed four
times in four: a job that restarts at once is killed, with "Job credential revoked". The test now leaves the hold
in place, and shortens it with `cred_expire`. The failure also showed that etcd outlived the script, so the script now stops it.

The signal before the time limit, and a node that dies, have not been tested.

## Kubernetes

None of this has run on a cluster. A Deployment would restart finished pods for ever, so the hosts are a Job. A
`podFailurePolicy` could end the Job when the training job has a bug. But with such a policy, Kubernetes replaces a pod only once it has seen the pod
end, which it never sees on a dead node.

## etcd with TLS

Credentials come from `etcdctl`'s variables, so they are on no command line, and one environment serves both programs.
They are used only with `https://`, so no password goes out in the clear, and no credential goes to the private etcd of `run`.

The time of one read from etcd 3.5.1 on loopback, as the median of 50 on a shared machine, is:

| plain | TLS, a client's certificate and a login | the same, for a process that has yet to log in |
|---|---|---|
| 1.0 ms | 18.6 ms | 110.5 ms |

A login is that costly, so a starting host whose password is rejected exits at once, instead of retrying five times a second.

We expected etcd to say that a login is missing. With client certificates it says "permission denied" instead.
