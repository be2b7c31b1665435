# A host's wrong update is kept although other hosts have disputed it

Severity: wrong answer. Status: fixed.

**How it showed.** Three workers of one host made the same wrong update, and outvoted two sound hosts. In another run, a pair tied and its sound side died. The other side got a stage to itself and repeated its update. Both runs went on with wrong bits.

**Cause.** Votes were counted by worker. A worker needed a replica only after its second wrong result.

**Fix.** If most workers of a group are on one host, and other hosts agree on another result, hosts are counted. A side of an unsettled tie gets no stage to itself if the run can do without both sides. [Where it cannot](last-side-of-a-tie-decides-it.md), the result is checked. [The case of two hosts](disputed-update-without-a-third-host.md) was fixed later.

**Test.** `tests/simulation/test_bad_hosts.py::test_two_hosts_that_agree_outvote_any_number_of_workers_on_one`, `tests/simulation/test_bad_hosts.py::test_neither_side_of_a_first_tie_gets_a_stage_to_itself`

**Cost.** A sound side of a tie that the planner would leave alone stays out until the step is settled.
