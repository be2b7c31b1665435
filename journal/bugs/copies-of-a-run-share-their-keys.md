# Two copies of one run's directory have the same keys

Severity: security. Status: open.

**How it showed.** Whoever can divert a connection can attach a host of one live copy to the other.

**Cause.** The keys came from the token and the run's id, which a copy keeps.

**Fix.** In part. The keys of the connections now have a random salt, which is never in the store. The cluster's first host draws it, and the others take it from a signed entry in etcd (`coordinator/binding.py`).
Each host notes it, in case etcd is emptied. A host without a note that starts just then draws another. The claim names the coordinator's salt, so the smaller side sees that, and starts again by itself.
At first the salt came from `--dir` and `--etcd`. Two clusters with the same names then shared it, and a host with a new spelling could be locked out until it was restarted.

**What remains.** An attacker who can read the original's etcd, and write to the copy's or pose as it when a host starts. That host then takes the original's salt. A fix left to try: a host proves that
its coordinator shares its store, by having it read back a random number. Give the copy another token.

**Test.** `tests/test_security.py::test_a_host_of_one_copy_of_a_run_cannot_connect_to_the_other`, `tests/test_security.py::test_copies_have_different_keys_even_on_clusters_that_have_the_same_names`,
`tests/agent/test_newcomers.py::test_a_new_host_that_starts_just_after_etcd_was_emptied_comes_to_have_the_run_s_keys`.
`tests/test_security.py::test_so_they_do_if_an_attacker_copies_the_original_s_entry_in_etcd` is expected to fail.

**Cost.** A host without a note that starts between etcd's loss of its data and the coordinator's repair starts twice. If such hosts win the election, and have more workers than those that survive, the run restores.
