# Two bugs in handling a failing checkpoint store

When the store fails, checkpoints should continue from any host that can still write, and the user should be told what is wrong. A review found that checkpoints stopped when two
hosts lost the store, and an audit found that a full store was reported 30 s late and as not answering. The coordinator now steps down if any other host may be able to write.
For the warnings we could drop the rate limit or keep one for each kind of warning, and we chose one for each kind.

## Checkpoints stopped when two hosts lost the store

[A review](simulation.md#the-last-runs) found this. One host has lost the store, so the coordinator's host writes a checkpoint alone, and then loses the store
before writing the manifest. The coordinator stepped down only if no worker on any other host reported trouble with the store. So it stayed, though a third host could write.

Once all shards are written, one worker without trouble on another host is now enough for the coordinator to step down. Before that point the old rule stays: a writer that cannot write is
replaced by its replicas, and their writes prove that the store is up. The price is one needless failover if the whole store goes away during a commit.
`tests/checkpoint/test_checkpoints.py` shows it on three hosts, by taking the store away between the upload and the manifest.

## A full store was reported late, and as silent

[The final audit](final-audit.md#findings) found it, and it had two causes.

- **All warnings about the store shared one rate limit.** A warning of a worker's wrong clock held back that of the full store for 30 s. Errors, silence, slowness
  and a missing writer now have a limit each. After a checkpoint is committed, the first three wait one deadline, not six. Resetting the limit
  altogether at that point, as the audit proposed, would give a flaky store a warning for every checkpoint.
- **A write that timed out was described as "does not answer".** After a write fails without a clear cause, the S3 store now tries one small read. If that
  is answered, the message says that the server answers reads, and to check whether it is full. SeaweedFS on a full 200 MB disk answered a 3 MB write with
  `InternalError` after 0.4 s, and got that message. The test has a proxy that drops writes, as the audit's server seemed to.

A server that holds a write without an answer is still reported only when the write times out, after 10 s. Until then it cannot be told from a slow one.
The audit has not been repeated, so its record keeps the finding.
