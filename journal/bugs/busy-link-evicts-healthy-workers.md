# On a slow network, the all-reduce got healthy workers evicted

Severity: broken promise. Status: fixed.

**How it showed.** At 50 Mbit/s, two steps without any fault had up to 19 evictions.

**Found by.** An independent tester of the links between workers.

**Cause.** A peer was heard only when a whole record of up to 4 MiB had arrived, and its pings waited behind the records.

**Fix.** A link begins with its sender's name. Any byte of an unfinished record then counts as that sender's ping.

**Cost.** A link that only trickles now slows the run, where it used to cost one end its place.

**Test.** `tests/comm/test_connections.py::test_a_link_is_broken_only_once_no_byte_arrives`
