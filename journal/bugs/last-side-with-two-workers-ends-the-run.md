# If a tie loses one side, and the other has two workers, the run ends

Severity: crash or hang. Status: open.

**How it showed.** Both workers of a host make the same wrong update, and tie with the only other host, which then dies. The run exits 1 and names all three. With one worker on each host, it [pauses until a host joins](last-side-of-a-tie-decides-it.md).

**Found by.** An independent audit of the changed tests. The test of [the wrong answer in this case](disputed-update-without-a-third-host.md) forbade such an end, and was changed to require it.

**Cause.** The two workers compute the disputed step again and again. Their result cannot count, and each attempt is held against the job.

**Why it is open.** It was found late, and no fix has been tried. The run could pause once a host has repeated its claim and no other host is there.

**Test.** `tests/simulation/test_known_issues.py::test_the_run_waits_for_a_host_if_a_tie_s_last_side_has_two_workers`, which is expected to fail.

**Cost.** No wrong step is reported. The run must be resumed by hand, without the faulty host.
