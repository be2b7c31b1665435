# If etcd is emptied while all hosts are down, a first host without its mount trains on its own disk

Severity: broken promise. Status: open.

**How it showed.** It begins at step 0, or at the checkpoint of an old copy under the mount point, and reports checkpoints that the real store never gets.
The real store's checkpoints are untouched.

**Cause.** That host sees just what the first host of a new cluster sees, or of one that was given a backup. Both must train.

**Fix.** Only in part: [a new run gives way](late-mount-begins-a-second-run.md) as soon as a host with the real one starts. It does not if it has ended by
then, or if a second `join` has shared its directory, and a host that resumed an old copy gives way only if it has not yet saved as far as the real run.
Make the service wait for the mount, as with systemd's `RequiresMountsFor`.

**Test.** `tests/agent/test_whose_store.py::test_the_first_host_waits_for_its_mount_even_if_etcd_was_emptied`, which is expected to fail.

**Cost.** None.
