# A worker is evicted as cut off a second after the cut has healed

Severity: broken promise. Status: fixed.

**How it showed.** With a deadline of 1 s, a layout had two workers again 0.2 s after a cut between them had healed. Their link stayed dead, and one was evicted.

**Found by.** `make storm`, seed 2. The cause was found by reading.

**Cause.** A dial made during the cut waited for TCP to repeat it, which takes a second. A new layout dialled again only if the peer had been silent, but the peer's own connection was back already.

**Fix.** A dial is repeated after a quarter of a deadline. A new layout repeats one that is a tenth of a deadline old, whether or not the peer is heard.

**Test.** `test_a_dial_from_during_a_cut_is_repeated_although_the_peer_is_heard` in `tests/comm/test_connections.py`.
