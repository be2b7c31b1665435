# Two copies of one run's directory have the same keys

Severity: security. Status: open.

**How it showed.** Whoever can divert a connection can attach a host of one live copy to the other.

**Cause.** The keys came from the token and the run's id, which a copy keeps.

**Fix.** In part. The keys of the connections now have a salt, made from the `--dir` and `--etcd` of the cluster's first host. Hosts may spell those differently, so the others take the salt from a signed entry in etcd,
and record it in the store in case etcd is emptied (`coordinator/binding.py`).

**What remains.** Two clusters with the same names for both, and an attacker who can write to the copy's etcd, or pose as it, when a host starts. That host then sees the same as a host of the original.
A new random salt after each stop would close most of that. It was not built, since a host that sleeps through the stop could win an election with keys that nobody else has. Give the copy another token.

**Test.** `tests/test_security.py::test_a_host_of_one_copy_of_a_run_cannot_connect_to_the_other`.
`tests/test_security.py::test_copies_have_different_keys_even_on_clusters_that_have_the_same_names` is expected to fail.

**Cost.** A host whose spelling is new to the run, and that starts in the second between etcd's loss of its data and the coordinator's repair, cannot connect until it is started again.
