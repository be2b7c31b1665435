# If etcd is emptied while all hosts are down, a first host without its mount trains on its own disk

Severity: broken promise. Status: cannot be fixed.

Fixed for every host that is configured for the mount, or has had a part in the run and still has its disk. The status is that of the rest.

**How it showed.** It begins at step 0, or at the checkpoint of an old copy under the mount point, and reports checkpoints that the real store never gets.
The real store's checkpoints are untouched.

**Found by.** Not recorded.

**Cause.** Only etcd remembered which run belongs in `--dir`.

**Fix.** A host waits for any mount at or above `--dir` that `/etc/fstab` or an enabled systemd unit names (`agent/joining/mounts.py`).
Each `join` also notes the last entry of the ledger on its own disk. If etcd has no entry, the note takes its place.
That at first also refused a user who had deleted both the directory and etcd's data, to begin again. So a host that ends in an orderly way notes the mounts that `--dir` lay on.
If etcd has no entry and the run is gone from those same mounts, no mount is late, and the note is ignored.

A mount that a script makes is in no file. So a host whose etcd is not on loopback also waits if `--dir` would begin in an empty folder of its root file system, outside the folders for temporary files. Any file in that folder is the way on.
A host that exports the folder over NFS has the store itself, and does not wait. At first every host with a member of etcd was excused in its place.
We also tried to take a folder with only empty subfolders for empty. We took that back when an independent tester found that `unbroken chaos` was refused outside `/tmp`, but it was not the cause.
Its hosts have networks of their own, and their folder really was empty. So it now begins its log first.
A flag would have stayed on every host's line, and switched the check off for good. The wider rule, that no `join` begins a run on the root file system without a flag, refuses every cluster on one machine, which the manual has and our own tests are.

**What remains.** A first host that has no note, whose mount is made by a script, and that reaches etcd on loopback or has other files in the mount point. It sees just what the first host of a new cluster sees, or of one that was given a backup, and both must train.
[Its run gives way](late-mount-begins-a-second-run.md) as soon as a host with the real one starts. It does not if it has ended by
then, or if a second `join` has shared its directory, and a host that resumed an old copy gives way only if it has not yet saved as far as the real run.
Make the service wait for the mount, as with systemd's `RequiresMountsFor`.
An independent reader has checked this argument.

Two further rules were proposed, and neither separates the two hosts:

- *Refuse a `join` whose DIR has no parent.* In the manual's own `--dir /shared/run`, the parent is the bare mount point, and exists. The rule would miss that, and refuse a first `--dir /shared/runs/a` on a sound mount.
- *Refuse a DIR on a local disk, or report no checkpoint until a second host has found it.* A lone host on its own disk is a sound cluster, and so is one that exports that disk to hosts that come later.

In general, take such a sound host, and one whose script will mount something over DIR an hour from now. Up to then every request gets the same answer on both, so whatever lets the first train and save lets the second.

**Test.** `tests/agent/test_whose_store.py::test_the_first_host_after_a_loss_of_power_waits_for_its_mount`, `tests/agent/test_whose_store.py::test_a_host_knows_an_old_copy_even_if_etcd_was_emptied`,
`tests/agent/test_whose_store.py::test_a_run_that_has_ended_may_be_deleted_along_with_etcd_s_data`.
`tests/agent/test_last_entry.py::test_a_new_host_waits_for_its_mount_even_if_etcd_was_emptied`. `test_so_it_does_if_a_script_makes_the_mount`. `tests/agent/test_last_entry.py::test_so_it_does_if_etcd_is_on_its_own_machine` is expected to fail.

**Cost.** To use a backup, or to begin again after the hosts were killed, needs `--forget-run` even after etcd was emptied. A host writes a small file after a checkpoint, at most once a second.
