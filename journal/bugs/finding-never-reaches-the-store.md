# A run exited after a failed spot check without marking the store, so a plain resume was accepted

Severity: wrong answer. Status: fixed.

**How it showed.** A check failed while an old checkpoint was being deleted, or while the store was away. `export` and a plain resume then used the steps in doubt.

**Cause.** The mark waited for the clean-up's lock, and the coordinator gave up after half a deadline.

**Fix.** A finding halts the run, and `failed` follows only when the store has the mark. The mark takes no lock, and names only a checkpoint that a clean-up under way would keep. Every worker and host is told, and any of them can write it.
Only a signal ends the wait, after `--stop-timeout`. If no host reaches the store by then, the message is the only record, and says so.

**Test.** `tests/checkpoint/test_in_doubt.py::test_the_mark_does_not_wait_for_a_clean_up`, `tests/agent/test_findings.py::test_a_run_with_a_finding_waits_for_the_store_unless_it_is_stopped`

**Cost.** With the store away, such a run holds its hosts until the store is back or the run is stopped.

**Found by an independent audit.** Two ways were left to lose an older finding, after which the advised checkpoint held the wrong step. A slow write could replace a wider mark, so each version of the mark is now a new file, written once
(`test_a_slow_write_does_not_undo_a_wider_mark`). And once the run had ended in doubt, a host dropped its older open checks, and an older finding that it could not mark. It now waits for both
(`test_a_host_answers_a_check_from_before_the_steps_in_doubt_before_it_exits`, and the test after it). [One case](finding-lost-in-a-stop-without-the-store.md) remains.
