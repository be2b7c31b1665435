# The reproducers of earlier releases, on 0.4.0

**The problem.** Independent testers of earlier releases left 331 reproducers. Each drives the real commands, and says that its bug shows,
that the system is right, or that it could not set its scenario up. The last is no pass. Most had not run since `bbf2f81a`.

**The result.** At `05fb316f`, 322 passed in one run, and none showed a wrong answer or lost work. Two showed a bug that `bbf2f81a` has too.
Two more pass in the environment that they need. Five missed a time limit of their set-up on a busy machine, and passed in a later run.

## The run at 05fb316f

It took 30 minutes, beside other tests, at a load of 50 to 100. Debian's Slurm was installed.

| reproducer | in that run | why | afterwards |
|---|---|---|---|
| `no_eviction_if_most_hosts_and_etcd_are_lost` | **its bug shows** | [An open bug](bugs/evictions-need-etcd-in-a-failover.md), as at `bbf2f81a`. | |
| `logins_at_a_failover_swamp_etcd` | **its bug shows** | It assumes that etcd has a core to itself. [What happens otherwise is now an open bug](bugs/logins-swamp-a-busy-etcd.md). | It passes on quieter cores, as it did in the first run. With two busy processes on etcd's core it fails. Both hold at `bbf2f81a` too. |
| The two that need Python 3.14 and datasets | not set up | | Each passes in its environment. |
| `metrics_name_a_save_that_was_set_aside` | not set up | It allows a run 90 s. That run took 87 s, and 86 s beside it at `bbf2f81a`. | Not set up a second time, and passes a third. |
| `refused_resume_is_accepted_when_retried` | not set up | It needs 21 starts in 145 s. | Passes in 138 s. |
| `status_is_overwritten_by_a_deposed_coordinator`, `woken_coordinator_hides_the_end_and_its_host_hangs` | not set up | Their runs did not end within 70 and 40 s. | Both pass. |
| `clean_stop_is_reported_as_killed` | not set up | It ran out of time for its twelve runs. | Passes in 90 s, at `0f61f3ce`. |

The two reproducers for `deploy/slurm.sh` that have a stand-in for `srun` also pass with that stand-in.
One change to the planner, `0f61f3ce`, came after this run. Only 24 reproducers ran again on it, most of them on pools, layouts and memory, and they passed.

## The first run, at d14d9341

320 passed, in 28 minutes. Eight ran at a time on four cores each, while other tests kept all 32 cores busy, at a load of 75 to 150.
One showed its bug, and ten could not set their scenario up. Each of those ten then ran again, and most also at `bbf2f81a`.

| reproducer | first run | why | second run | at `bbf2f81a` |
|---|---|---|---|---|
| `no_eviction_if_most_hosts_and_etcd_are_lost` | **its bug shows** | [An open bug](bugs/evictions-need-etcd-in-a-failover.md), which the page of limits lists. It changes no bit. | | open then too |
| `late_manifest_displaces_the_safe_save` | not set up | **A regression.** It reads the list of steps that `verify` prints, and we had reworded that line. The old words are back. | passes | passes |
| `slurm_gives_up_a_node_after_an_outage_of_etcd`, `slurm_never_restarts_a_task_that_got_sigterm` | not set up | Without Slurm they use a stand-in for `srun`, which looks for the word `unbroken` among its arguments. `deploy/slurm.sh` had moved that word into a shell's script. It is an argument again. | pass on a real Slurm, before that change | pass on a real Slurm |
| `optimizer_with_a_dataclass_is_refused_on_python_3_14` | not set up | It needs that Python. | passes on it | not run |
| `touched_source_of_a_parallel_map_is_refused` | not set up | It needs the package datasets. | passes with it | not run |
| `sigterm_never_ends_a_host_whose_reader_stalls` | not set up | It needs 700 steps in 80 s. | passes | passes |
| `metrics_name_a_save_that_was_set_aside` | not set up | It needs a run of 400 steps to end in 90 s. | passes | not set up for that reason, then passes |
| `refused_resume_is_accepted_when_retried` | not set up | It needs 21 starts in 145 s. | passes in 121 s | passes in 118 s |
| `status_is_overwritten_by_a_deposed_coordinator` | not set up | It needs a run of 450 steps to end within 70 s of a cut. | passes in 77 s | passes in 73 s |
| `second_successor_evicts_at_once` | not set up | It needs a failover within 3.2 s. | passes | not set up for that reason |

A second run that passes does not show that the load was the cause. So we watched the one that had missed by most, since a full pipe could have stalled the run.
Its job ran three times beside the same job at `bbf2f81a`, on the same four cores. No run stalled or evicted a worker. The first pair reached step 700 after 44 and 40 s.
Under more load, the others had reached steps 606 and 657, and 599 and 665, after 80 s. So the old code misses that limit too. But the new code was 8 to 10% behind in each pair,
on a job whose steps compute almost nothing. The machine was too busy to say whether that is real.

## Passing by a refusal

A job that is refused shows no bug, so a false refusal would pass. We read each reproducer's last line, and checked those that speak of a refusal in one or both of two ways.

- **27 ran without their trigger,** and all passed. Where that left a sound job or command, it trained. The others were still refused, and rightly: a fork with another buffer, a layer that keeps a flag,
  data from a server, a resume with another argument or teacher, a second run in a live directory, and an old copy of a run.
- **33 ran at `bbf2f81a`,** and ended with the same verdict. Those that print their refusals were refused there as well.

`state_found_corrupt_is_adopted_after_a_failover` passes only because its job is refused, as at `bbf2f81a`. [A test stands in for it](changed-tests.md#five-scripts-that-lost-their-triggers).
No reproducer has lost its trigger since then, so this release replaces none.
