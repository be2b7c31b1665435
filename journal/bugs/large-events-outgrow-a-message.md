# With thousands of metrics, a piece of the history outgrew the largest message

Severity: stall. Status: fixed.

**How it would show.** A job's events have 300 KB each, the store is away for 256 steps, and the coordinator is lost. Its successor asks for the steps again and again, and no step comes.

**Found by.** A lead of an independent tester, by reading. We showed it in one process, with the real encoding.

**Cause.** [Messages were bounded](../bounded-history.md) by their number of steps. One above 64 MiB is dropped. The same held for the events that a returning host has missed, and one turn of the loop took up to 5,000 steps with all their pins.

**Fix.** Each of those is bounded by its bytes too. A worker also kept all its evidence while the store was away. It now keeps the last 10,000 steps, as the store would.

**Cost.** A host that has missed over 16 MiB of events shows only the newest. The history has them all.

**Test.** `tests/coordinator/test_large_events.py`, `tests/checkpoint/test_writer.py::test_an_outage_leaves_no_more_evidence_waiting_than_the_store_keeps`.
