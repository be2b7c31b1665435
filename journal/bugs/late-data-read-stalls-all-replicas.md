# One host that could not read the data's S3 stalled all the others

Severity: broken promise. Status: fixed.

**How it showed.** With `TokenShards` on S3, one host's requests got no answer, and two sound hosts lost 150 of 200 s. A frozen `ub-s3-reader` halted the run for minutes, with no event.

**Found by.** An independent tester of the clients.

**Cause.** A read is excused from the call timeout, since it has its own. But that lived in the helper process, doubled up to 160 s, and the worker waited for the helper without any.

**Fix.** A worker sends a read to a second helper after half a deadline, and gives it up after a whole one. The coordinator then has others do the step, as after any error of the data's store.
The late requests go on. While they are unanswered, a new read gets a fifth of a deadline, so each return of that host costs little. If one is answered, the store is slow, and reads get three times that long for ten minutes.
We first meant to probe the store on a thread. But a helper that starts beside a load would look like a connection of the job's.

**Cost.** Up to five helpers during an outage. The first read that a store takes over a deadline for costs a retry of the step.

**Test.** `tests/data/test_s3_objects.py`. In the tester's script, the others now made 528 steps in 60 s, with no stall of 8 s.
