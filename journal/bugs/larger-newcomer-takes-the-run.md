# New hosts that do not fit keep the run if they have more workers than it had

Severity: lost work. Status: fixed.

**How it showed.** A run of two workers had no coordinator, and a new host with four won the election. If it had other flags, the old hosts exited 2 without a checkpoint. If they could not reach it, they stood idle. Either way it trained on from the last checkpoint, with the right bits.

**Found by.** Its author, while fixing [a smaller newcomer](newcomer-with-other-flags-ends-the-run.md).

**Cause.** Size decides which side is the run (`agent/following/standing.py`). A host with other flags stands only after the run has shown no life for 10 s, and then looks just like a deliberate restart after a kill.

**Earlier attempts.** An attempt (c671ed7) let the old hosts challenge the newcomers once, and keep the run if most of them reported and were further. It [caused worse bugs](sleeper-takes-a-restarted-run.md), and was undone.

No rule for who leads can do better. Suppose that all hosts freeze, the user takes them for dead and restarts the run on more workers with other flags, and the old hosts wake. Every process sees just what it sees in this bug, with all old workers there, and further.
So a challenger that only counts its workers would end that restart too, and go on with the job that the user has replaced.
Newcomers that cannot be reached are most of the workers. They look like the larger side of a partition, which must be able to go on.

Left to try: the old hosts save their state before they give way. Only steps that the history had when the newcomers started may be saved, since the others may have other rates than the new job.
And it needs a second coordinator that commits beside the live one, but neither cleans up nor writes the status. That was not built: the first attempt gave wrong bits, and this bug only has steps computed again that were never reported as saved.
Try a new host's flags and firewall with few workers first.

**Fix.** A host with other flags, or one that reaches no member, gets into no election of a healthy [launch](../launches.md), so its size does not matter.
An independent reader showed that a host behind the usual firewall, which can call out, still passed. Keeping it out of elections was not enough: its four workers got the two sound ones evicted as cut off, again and again.
So the coordinator also connects back, and the host starts no worker until it has.
Hosts that have no coordinator show that they are alive through the store. Two limits of the fault model remain. A cluster that is wholly frozen for 10 s looks dead, by the argument above. And a launch that is paused, or has no coordinator, for 10 s lets in a host with its flags that it cannot reach, as the other side of a partition. [Both waits are now longer](frozen-cluster-loses-the-run.md) if there are unsaved steps.

**Test.** `tests/agent/test_launch_search.py::test_a_host_that_can_only_call_out_stays_out_until_its_firewall_is_mended`, `tests/agent/test_launch_search.py::test_any_sign_of_life_refuses_other_flags_however_many_workers_they_bring`, `tests/agent/test_launch_search.py::test_a_host_that_cannot_reach_a_live_launch_never_replaces_it`, `tests/agent/test_newcomers.py::test_other_flags_are_refused_between_two_coordinators_and_accepted_once_all_hosts_are_gone`.
