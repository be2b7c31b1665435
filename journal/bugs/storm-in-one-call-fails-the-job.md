# Kills from outside failed a sound job if they kept striking one call and no step got through

Severity: broken promise. Status: fixed.

**How it showed.** A step took 3.6 s on one worker, nearly all in the data set. One of three workers got SIGKILL every 1.4 s or so. After 29 kills the run exited 1, and blamed the data set. With one worker it took ten.

**Found by.** A check of [the fix for a call that is killed every time](killed-call-is-retried-for-ever.md).

**Cause.** A host cannot see who sent a SIGKILL, so eight attempts in one call at one step looked the same either way.

**Fix.** An experiment (`coordinator/loops.py`). After five such attempts the workers get their layout, and then wait: for six times the longest of the attempts, and two deadlines at least.
If one is killed meanwhile, the call was not the cause, and the count begins anew. Otherwise the job fails once two more attempts, and eight in all, have ended in that call.
If the call is made while a layout is loaded, they wait before that. Neither the time nor the memory at a death would do as evidence: a storm can be regular, and a limit may be polled.

**Test.** `tests/agent/test_loops.py::test_kills_from_outside_do_not_fail_the_job_even_if_all_strike_one_call`, `tests/agent/test_loops.py::test_kills_in_one_call_do_not_fail_the_job_if_waiting_workers_die_too`,
`tests/agent/test_loops.py::test_a_storm_that_ends_during_the_wait_does_not_fail_the_job` and `tests/agent/test_loops.py::test_a_layer_whose_building_ends_every_worker_fails_the_job`.

**Cost.** A job that is killed every time fails later, by that wait. A killer that strikes only once the call is made, or spares the workers for just that wait, [is taken for a memory limit](killer-that-acts-as-a-memory-limit.md). `Setback` has `seconds`.
