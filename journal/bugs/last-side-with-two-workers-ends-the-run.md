# If a tie loses one side, and the other has two workers, the run ends

Severity: crash or hang. Status: fixed.

**How it showed.** Both workers of a host make the same wrong update, and tie with the only other host, which then dies. The run exits 1 and names all three. With one worker on each host, it [pauses until a host joins](last-side-of-a-tie-decides-it.md).

**Found by.** An independent audit of the changed tests. The test of [the wrong answer in this case](disputed-update-without-a-third-host.md) forbade such an end, and was changed to require it.

**Cause.** The two workers compute the disputed step again and again. Their result cannot count, and each attempt is held against the job.

**Fix.** A host that has made its claim twice no longer computes the disputed result alone, and the run pauses. Those of its workers that have had no say get one more attempt, since they may confirm the other side.
While only one party is left, no number of attempts blames the job.

**Test.** `tests/simulation/test_disputes.py::test_the_run_waits_for_a_host_if_a_tie_s_last_side_has_several_workers`.

**Cost.** A job whose updates differ on each host, and that loses all hosts but one in the tie, now pauses until another joins. Only then does it fail.
