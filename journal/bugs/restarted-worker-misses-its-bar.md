# A barred host's restarted worker never hears of the bar, and trains alone after a failover

Severity: wrong answer. Status: fixed.

**How it showed.** A host is barred for wrong updates, and restarts its worker. Then the other hosts die. It takes over, trains alone, and finishes with wrong bits.

**Found by.** An independent tester of the core.

**Cause.** `Barred` went only to the workers that were live [when the bar was made](barred-host-trains-alone-after-a-failover.md).

**Fix.** It also goes to each doubted worker that joins or comes back. A worker that has not reached the coordinator before all who know of the bar die is [another bug](bar-dies-with-all-who-knew.md).

Bars have since [moved to the ledger](../evidence.md), and `Barred` is gone.

**Test.** `tests/simulation/test_bad_hosts.py::test_a_barred_host_s_restarted_worker_hears_of_the_bar`.

**Cost.** One message for each such worker.
