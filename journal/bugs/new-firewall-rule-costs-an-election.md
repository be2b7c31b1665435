# A firewall that begins to reject a host's connections costs an election

Severity: lost time. Status: fixed.

**How it showed.** A host's open connection to the coordinator is reset, and its next one is refused. That host replaces the coordinator. If the others cannot reach it, a second election undoes that.

**Found by.** Reading what [the fix for endless elections](rejecting-firewall-makes-elections-endless.md) leaves out.

**Cause.** The host sees exactly what it would if the coordinator's processes had been killed. A reset alone causes no election, since the host dials again before it stands.

**Fix.** A host that another machine refuses first doubts the claim in etcd. A second host that is refused, and finds that doubt, stands at once. The first stands if its doubt lasts for half a doubt timeout.
If the coordinator clears it, that host no longer takes its refusals for a death. We had thought that every failover would have to wait for the coordinator's turn, but a death has more than one witness.

**Cost.** After the coordinator's whole host is killed on a machine that stays up, the election waits for one write to etcd and one poll, of 20 to 60 ms. A lone survivor waits 0.375 s at the default deadline.
A rule that rejects two hosts in the same quarter of a second still costs an election.

**Test.** `tests/simulation/relayed/test_resets.py`
