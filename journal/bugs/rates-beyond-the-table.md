# Beyond 2^20 steps, a resume compares only samples of the learning rates

Severity: wrong answer. Status: open.

**How it showed.** A decay that lies beyond the table of rates is moved by a few steps, after the run has passed it. The resume warns that only samples were compared, and goes on.

**Cause.** The running hash comes from a table that each host computes at its start. It ends after 2^20 steps, or 10 s.

**Fix.** None yet. The workers could carry the hash on from step to step, as a part of their state. Each starting host would then have to compute every rate so far, which takes minutes for a scheduler. That was not attempted, for lack of time. Hosts that train together still compare `learning_rate` at every step, and replicas compare their weights.

**Test.** `tests/agent/test_data_check.py::test_rates_beyond_the_table_may_not_change` is expected to fail.

**Cost.** Do not edit the schedule of steps that are already trained.
