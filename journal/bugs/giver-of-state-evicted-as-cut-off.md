# A worker that gave its state to many newcomers over a slow link was evicted as cut off

Severity: lost work. Status: fixed.

**How it showed.** 16 workers joined one, whose link carried 100 Mbit/s. It was evicted, and since it was the only holder, the run went back to step 0.

**Cause.** A peer counts as heard when a whole frame has arrived, and pings queue behind frames. Sixteen frames of 4 MiB shared the link, and each took 5 s.

**Fix.** Snapshots travel in pieces of 512 KiB, and a sender has at most 16 on their way, to all receivers together. The others get pings.

**Test.** `tests/worker/test_hand_over.py::test_little_is_on_its_way_however_many_workers_receive` and
`tests/worker/test_full_workers.py::test_one_worker_gives_its_state_to_many_over_a_slow_link`

**Cost.** A sender moves at most 8 MiB in a round trip.
