# A successor whose core is full waits for lost workers for two deadlines

Severity: broken promise. Status: open.

**How it showed.** 1,000 simulated hosts of one core were split, and the coordinator's half had all relays. The other half's winner had heard all of its workers after 8 s, and made its layout after 16.6 s. No healthy worker of its side was evicted.

**Found by.** `make simulate-hard`.

**Cause.** A coordinator checks no timeout while messages are unread, for up to two deadlines (`Dispatcher.tick`). This winner also ran a relay, and the watchers call the roll for as long as it awaits workers. So its core stayed full until it gave those up.

**Fix.** One was tried, and is not in yet. In a backlog, still give up the awaited, if `Rendezvous.has_all_routes` holds and no worker has come for 0.3 deadlines. The layout then came after 9.8 s, and the test below passed. No random seeds have run with it.

**Test.** `tests/simulation/relayed/test_hard_faults.py::test_a_winner_that_never_reads_its_last_message_still_goes_on_without_the_other_side` is expected to fail.
