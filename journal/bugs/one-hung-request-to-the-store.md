# One request to the store that never returned stopped a restore, or all checkpoints

Severity: crash or hang. Status: fixed.

**How it showed.** One read of a shard, one write of a shard or one write of a manifest hung, while the store answered everything else. The run never resumed, or never finished. And after 32 hung reads, a worker never read again, even from a new mount.

**Cause.** The watchdog took the answers to its own small reads for progress. The threads for reads had a fixed number.

**Fix.** Workers, hosts and the coordinator send a late request again, each time after twice as long, and take the first answer (`RepeatingStore`). Giving the first copy up would have starved a slow store. If two repeats hang too, the host counts as cut off from the store. After 32 hung requests, further ones are rare but do not stop. A copy that arrives late is what the commit protocol already allowed for, with one exception: a commit deleted another run's manifest to make way for its own, and now overwrites it.

**Test.** `tests/checkpoint/test_hung_requests.py::test_checkpoints_go_on_past_a_write_that_hangs_and_survive_its_arrival`, the others in that file, and the simulation's seeds from 44000000000.

**Cost.** A thread for each request. A store that is slower than 1 MiB/s for one worker gets some duplicate requests, until the limit has adapted. A host whose mount hangs as it starts exits 2 after a minute or two, where it used to wait in silence.
