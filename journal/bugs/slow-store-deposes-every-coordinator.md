# A slow store deposed every coordinator, so nothing was saved

Severity: lost work. Status: fixed.

**How it showed.** Each request took about a deadline. Every coordinator stepped down, and its successor began the same requests anew.

**Found by.** An independent tester of the stores.

**Cause.** The watchdog called the store silent after one of the workers' deadlines. The other hosts' equally slow writes then looked like proof that only the coordinator had lost it.

**Fix.** A silence counts only after four times what a small request takes. The watchdog measures that with its probes, and workers report it for their writes. A new coordinator assumes 2.5 s until it knows better.

**Test.** `tests/simulation/test_store_warnings.py::test_a_silence_deposes_a_coordinator_only_if_the_store_is_far_quicker_for_others`, `tests/checkpoint/test_hung_requests.py::test_a_store_that_stays_slow_is_called_silent_only_at_first`.

**Cost.** A coordinator whose very first request hangs notices that after 10 s, if the deadline is shorter.
