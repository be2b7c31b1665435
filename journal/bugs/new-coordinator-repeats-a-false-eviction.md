# A new coordinator repeats a cut-off host's eviction of a worker that it hears

Severity: broken promise. Status: fixed.

**How it showed.** In seeds 245 and 8000000202. The simulation's check let that pass, since the coordinator had heard the worker for less than a deadline.

**Found by.** An independent reader of the tests.

**Cause.** [The first fix](verdict-counts-against-a-worker-that-is-heard.md) dropped a verdict on a worker that had been heard ever since. It had three gaps.
The table of a host that had never heard this coordinator was dated to the election, so its verdicts seemed older than every report. A later gap in the worker's reports erased what the coordinator knew. And a rival coordinator's verdicts were exempt.

**Fix.** The coordinator keeps the last spans in which it was in touch with each worker. It drops anybody's verdict of silence that falls into one, or within 0.4 deadlines after it. A new host's verdicts are dated from the table's arrival.

**Cost.** The cut-off host has still shown its own event. It has most of the workers, and [cannot tell](late-or-false-evictions.md) its cut from the others' death while etcd is away.

**Test.** `tests/simulation/test_authority.py::test_a_new_coordinator_repeats_no_eviction_of_a_worker_that_it_was_hearing`. The check again allows only a third of a deadline, which six of about 1,000 seeds broke.
