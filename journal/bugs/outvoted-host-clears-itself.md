# An outvoted host with most of the workers was never doubted, and later trained alone

Severity: wrong answer. Status: fixed.

**How it showed.** A host's three workers shared a mistake, and two hosts of one worker outvoted them at every step. When those two died, the faulty host went on alone, and its wrong steps were saved.

**Found by.** An independent tester of [the rule for disputes](disputed-update-without-a-third-host.md). No release had this bug.

**Cause.** All the claims were of one host, so its workers counted singly, as in a dispute within a host. Three against two then confirmed the wrong value, which cleared their faults.

**Fix.** Once another host has a result, the disputing host has one vote.

**Test.** `tests/simulation/test_bad_hosts.py::test_an_outvoted_host_with_most_of_the_workers_does_not_clear_itself`.

**Cost.** None.
