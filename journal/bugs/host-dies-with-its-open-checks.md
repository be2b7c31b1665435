# A host that went wrong and then died took its open checks with it

Severity: wrong answer. Status: fixed.

**How it showed.** Training ran up to 16 steps ahead of a host's checker. If the host died meanwhile, steps whose samples would have failed stayed in the run. Failing hardware is likely to do both.

**Found by.** An independent review of the journal.

**Cause.** The checker ran on idle cores, and the vote did not wait for it.

**Fix.** A worker waits for its host's answers before it votes, and the finding arrives with the vote.

The first version waited as long as for any check, 20 s. A host that joined with a job that takes 8 s to load then held up the whole run for as long. And a job whose checks take over 20 s would have been warned that they are skipped.
So the wait is limited to the step's own time, between 2 and 10 s, and a checker that misses it is not awaited again until it answers. Some limit is needed, or a checker that hangs would stop a sound job.
[What remains](sampling-misses-rare-faults.md) is a host that dies just then, or whose checks always take longer.

**Cost.** These are medians of three pairs of runs of `benchmarks/step_time.py`, with the first version. The runs of one job differed by up to a fifth.

| job | workers | before | after |
|---|---|---|---|
| examples/gpt.py | 12 | 1,539 ms | 1,497 ms |
| benchmarks/jobs/llama.py | 12 | 1,505 ms | 1,708 ms |
| benchmarks/jobs/slow_data.py | 4 | 238 ms | 225 ms |
| tests/jobs/keepsake.py | 2 | 35 ms | 42 ms |

Checkers now run at the workers' priority, and a host soon has one for each worker, as a busy one had before. Nothing was measured with hundreds of hosts, where many samples meet a checker that has yet to start.

**Test.** `tests/agent/test_findings.py::test_a_step_whose_check_fails_never_counts`
