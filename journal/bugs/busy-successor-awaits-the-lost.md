# A successor whose core is full waits for lost workers for two deadlines

Severity: broken promise. Status: open.

**How it showed.** 1,000 simulated hosts of one core were split, and the coordinator's half had all relays. The other half's winner had heard all of its workers after 8 s, and made its layout after 16.6 s. No healthy worker of its side was evicted.

**Found by.** `make simulate-hard`.

**Cause.** A coordinator checks no timeout while messages are unread, for up to two deadlines (`Dispatcher.tick`). This winner also ran a relay, and the watchers call the roll for as long as it awaits workers. So its core stayed full until it gave those up.

**Fix.** One was tried, and is not in yet. In a backlog, still give up the awaited, if `Rendezvous.has_all_routes` holds and no worker has come for 0.3 deadlines. The layout then came after 9.8 s, and the test below passed. No random seeds have run with it.

```diff
--- a/src/unbroken/coordinator/dispatcher.py
+++ b/src/unbroken/coordinator/dispatcher.py
@@ -28,6 +28,8 @@ _REPEAT = 0.2
 """A multiple of --deadline. A command is not repeated sooner on a connection that is still open."""
 _LONG_TURN = 0.06
 """A multiple of --deadline. After computing for so long, the coordinator reads its messages before it judges anyone."""
+_ALL_CAME = 0.3
+"""A multiple of --deadline, without a worker's first report."""
 _BEHIND = 0.1
 """Seconds."""
 _MESSAGES_PER_TURN = 64
@@ -83,6 +85,20 @@ class Dispatcher:
         else:
             coordinator.check_stop()
             self._membership.withdraw_charges(unread)
+            self._give_up_the_awaited(excused)
+
+    def _give_up_the_awaited(self, excused: float) -> None:
+        """The watchers call the roll while a worker is awaited, so the backlog that delays this may last as long.
+
+        A relay keeps only each worker's last report. So if all have been heard for a while, no first report is unread.
+        """
+        coordinator, membership = self._coordinator, self._membership
+        rendezvous, quiet = coordinator.rendezvous, max(_ALL_CAME * coordinator.config.deadline, excused)
+        has_missing = membership.awaited or membership.evictions.withheld
+        if has_missing and rendezvous.has_all_routes and 0 < rendezvous.last_return < membership.now - quiet:
+            coordinator.mandate.review(rendezvous.last_return)
+            coordinator.commit.evict_awaited()
+            coordinator.commit.advance()
 
     def take_messages(self, now: float, most: int = _MESSAGES_PER_TURN) -> int:
         """Handles up to `most` waiting messages, and returns their number."""
```

**Test.** `tests/simulation/relayed/test_hard_faults.py::test_a_winner_that_never_reads_its_last_message_still_goes_on_without_the_other_side` is expected to fail.
