# A worker that took no commands and then froze was evicted late

Severity: broken promise. Status: fixed.

**How it showed.** A worker's commands were lost while its reports still arrived. It froze before it was evicted for that, and was reported up to 1.5 deadlines after its first fault.

**Found by.** The simulation, once it gave such a worker one deadline in place of three (seed 2218).

**Cause.** Deafness was measured up to the worker's last report, and silence from that report on. Suspecting the worker also erased the start of its deafness.

**Fix.** A worker that kept reporting without its command and then falls silent is evicted 0.8 deadlines after the first such report. The roster gives a successor that time too.

**Test.** `tests/simulation/test_failovers.py::test_a_deaf_worker_that_freezes_gets_no_new_deadline`. The simulation no longer excuses this case.

**Cost.** None.
