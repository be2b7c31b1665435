# Two copies of one run's directory have the same keys

Severity: security. Status: fixed.

**How it showed.** Whoever can divert a connection can attach a host of one live copy to the other.

**Found by.** Not recorded. SECURITY.md first named it at 6bc58b3.

**Cause.** The keys came from the token and the run's id, which a copy keeps.

**Earlier attempts.** In part. The keys of the connections now have a random salt, which is never in the store. The cluster's first host draws it, and the others take it from a signed entry in etcd (`coordinator/binding.py`).
Each host notes it, in case etcd is emptied. A host without a note that starts just then draws another. The claim names the coordinator's salt, so the smaller side sees that, and starts again by itself.
At first the salt came from `--dir` and `--etcd`. Two clusters with the same names then shared it, and a host with a new spelling could be locked out until it was restarted.

What then remained: An attacker who can read the original's etcd, and write to the copy's or pose as it when a host starts. That host then takes the original's salt. Give the copy another token.

A fix was tried. A host without a note put a random number into its store, and took the salt only if a running host read that back and signed it. Otherwise it drew another. That defeated the attack.
But a sound run whose hosts had lost the store then turned away the new host that had it. It saved nothing for the four minutes that the test waits
(`tests/checkpoint/test_checkpoints.py::test_checkpoints_go_on_if_the_only_writer_s_host_loses_the_store_while_another_lacks_it_too`), so the fix was undone.
No other proof does better. The copy's host has the same token and the same files as that new host. An attacker on the network can pass it the original's etcd, and cut the original off from its store.
Both hosts then see exactly the same, and one of them must be let in, or a store outage loses work with no attacker at all.
An independent reader has checked this argument.

**Fix.** The keys derive from the id of a [launch](../launches.md), and never come from etcd. A host takes them only with the proof that was tried before. Its cost is now accepted.

**Test.** `tests/agent/test_launch_search.py::test_a_copy_never_gets_the_original_s_keys`, `tests/test_security.py::test_a_host_of_one_copy_of_a_run_cannot_connect_to_the_other`.

**Cost.** No host can join while every member lacks the store. It warns, and waits.
