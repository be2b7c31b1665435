# With a garbling host, a short pause of a sound host ends the run

Severity: crash or hang. Status: fixed.

**How it showed.** One host garbles tensors between two stages. One of the two sound workers is paused for half a deadline. The run spends all its attempts in a second, and exits 1.

**Found by.** An independent tester of the core.

**Cause.** Attempts followed each other at once, although the only sound pipeline needed a worker that was about to return.

**Fix.** After three garbled attempts at a step, each further one waits up to a deadline while a worker is suspected or expected back. A stop does not wait.

**Test.** `tests/simulation/test_bad_hosts.py::test_a_garbling_host_does_not_end_the_run_while_a_sound_one_is_paused`.

**Cost.** Those waits, also if the absent worker is not needed or never returns.
