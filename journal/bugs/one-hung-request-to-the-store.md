# One request to the store that never returned stopped a restore, or all checkpoints

Severity: crash or hang. Status: fixed.

**How it showed.** One read of a shard, one write of a shard or one write of a manifest hung, while the store answered everything else. The run never resumed, or never finished. And after 32 hung reads, a worker never read again, even from a new mount.

**Cause.** The watchdog took the answers to its own small reads for progress. The threads for reads had a fixed number.

**Fix.** Workers, hosts and the coordinator send a late request again, each time after twice as long, and take the first answer (`RepeatingStore`). Giving the first copy up would have starved a slow store. If two repeats hang too, the host counts as cut off from the store. After 32 hung requests, further ones are rare but do not stop. A copy that arrives late is what the commit protocol already allowed for, with one exception: a commit deleted another run's manifest to make way for its own, and now overwrites it.

**Test.** `tests/checkpoint/test_hung_requests.py::test_checkpoints_go_on_past_a_write_that_hangs_and_survive_its_arrival`, the others in that file, and the simulation's seeds from 44000000000.

**Cost.** A thread for each request. A store that is slower than 1 MiB/s for one worker gets some duplicate requests, until the limit has adapted. A host whose mount hangs as it starts exits 2 after a minute or two, where it used to wait in silence.

**Faults of this fix.** Independent audits found six, which are fixed:

- A late write of `reinstated.N.json` could lower its step. A failed spot check then no longer counted against a checkpoint that had been brought back, and the run trained on from it. Each such file is now written once. `tests/checkpoint/test_timelines.py::test_any_write_of_a_run_may_arrive_again_at_any_later_time`
- A late write of `open-checks.json` stayed, so a restart could forget a lost host and prune its checkpoint. Each clean-up now reads the file again while a check is open. `tests/checkpoint/test_counting.py::test_a_clean_up_mends_the_open_checks_after_a_late_write`
- On S3, a write to a log that its own repeat had overtaken looked like a server that cannot compare, which ended that process's use of `If-Match`. `tests/checkpoint/test_store.py::test_a_write_that_its_own_repeat_overtook_leaves_logs_protected`
- A slow write failed if its repeat was refused, as in a store with no room for both. An error now waits for the other copies, until they are overdue. `tests/checkpoint/test_hung_requests.py::test_a_slow_write_is_not_failed_by_the_refusal_of_its_repeat`
- A write to `set-aside/` that arrived after the next `--from-save` replaced the copy of a later checkpoint, whose shards were then deleted. The name now has the writer's timeline. `tests/checkpoint/test_timelines.py::test_any_write_of_a_run_may_arrive_again_at_any_later_time`
- Any answer reset the count of hung requests, so one file that hung for good cost some 350 threads an hour. Each file now has a count too, which allows about 600 in three weeks. A host's notes share one count. `tests/checkpoint/test_hung_requests.py::test_a_file_that_hangs_for_good_takes_few_threads_although_others_are_answered`

**A fault in the fourth.** The callback that lets an error wait for the other copies formed a cycle with them, so every answer stayed in memory until the next garbage collection. A restore of a tensor
of 256 MiB took up to 170 MiB more than `--memory`. The cycle is now broken when the answer is taken:
`tests/checkpoint/test_large_shards.py::test_an_answer_of_the_store_is_freed_without_the_garbage_collector`.
