# A firewall that begins to reject a host's connections costs an election

Severity: lost time. Status: open.

**How it showed.** A host's open connection to the coordinator is reset, and its next one is refused. That host replaces the coordinator. If the others cannot reach it, a second election undoes that.

**Found by.** Reading what [the fix for endless elections](rejecting-firewall-makes-elections-endless.md) leaves out.

**Cause.** The host sees exactly what it would if the coordinator's processes had been killed. A reset alone causes no election, since the host dials again before it stands.

**Fix.** None yet. Only a doubt in etcd tells the two apart, and a live coordinator needs up to 0.25 s to clear one. Every failover after a killed host would have to wait longer than that, which would lose more time than the bug does.

**Test.** `tests/simulation/relayed/test_resets.py`. The case with the firewall is expected to fail.
