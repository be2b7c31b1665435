# A short pause of the only other host lets a host with two workers keep its wrong update

Severity: wrong answer. Status: fixed.

**How it showed.** A stage has two workers of a faulty host, and one of a sound host. That one is paused for 3 s during a wrong update. The run goes on without it, and finishes with wrong bits.

**Found by.** An independent tester of the core.

**Cause.** The run waited for a stalled worker only if fewer than two other *workers* could check the update. Other rules counted hosts, and others machines.

**Fix.** All of them now count *parties* (`comm/parties.py`): machines, or hosts among workers of one machine, or workers among those of one host. The run does without a stalled worker during an update only if two parties are left.
A witness that is evicted, or that is [lost with the coordinator](tie-dies-with-all-who-knew.md), still leaves the update unchecked.

**Test.** `tests/simulation/test_parties.py::test_one_machine_neither_outvotes_another_nor_outwaits_its_hiccup`, `tests/simulation/test_parties.py::test_the_witness_that_is_waited_for_is_still_evicted_in_time`.

**Cost.** In a group of two parties, a party that stalls during an update holds the run up until it is back or evicted. To make that rare, such a group's workers must show that they still respond before each decision, as pairs did. That can add a round trip to a step, which was not measured.
