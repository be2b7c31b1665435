# A coordinator repeated a cut-off host's evictions, which could hide true ones

Severity: broken promise. Status: fixed.

**How it showed.** After a cut, the history had evictions of workers that had trained all along. A worker that stopped just before the cut healed got no event of its own.

**Found by.** `make simulate`, with seeds 59981 and 8000002292. A new check then found it in 8 of 889 runs with quick faults or relays.

**Cause.** A merge of two tables always took the end of an incarnation for the later news.

**Fix.** A coordinator drops a host's verdict on a worker that it has heard ever since. A worker that it has seen after any verdict begins a new incarnation, even if it is silent by now.

**Test.** `tests/simulation/test_authority.py::test_a_host_s_verdict_does_not_count_against_a_worker_that_the_coordinator_hears`, `tests/simulation/test_authority.py::test_a_rival_s_earlier_verdict_does_not_hide_a_later_death`

**Cost.** The cut-off host has shown an event that the history lacks.
