# In a tie between two hosts on one machine, a restarted host confirms its own wrong update

Severity: wrong answer. Status: fixed.

**How it showed.** Two `join`s with one host name tie. The faulty one is started again, is still faulty, and now counts as a third host. A stop of the whole run forgets such a tie.

**Found by.** An independent tester of this fix: [two hosts must compute a disputed result](side-of-a-tie-alone-before-the-tie.md).

**Cause.** A host has no identity but its host name that outlasts a restart. So the run cannot tell the restarted side from a new host that confirms a sound side which has died.

**Fix.** Each claim names the other hosts that were running on its machine. Two hosts of one machine count as two only if they have run at the same time.
Once a side's host has ended, each later host on its machine may be that side. It needs a replica before the disputed step, and in that step it needs one or must get the disputed result right.
The history now keeps every tie between hosts, as it did [between machines](restarted-host-confirms-itself.md).

A tie between the workers of one host still ends with that host, since nothing tells one of its new workers from another. They check each other again, and a single one [has no witness](sampling-misses-rare-faults.md).

**Test.** `tests/simulation/test_disputes.py::test_a_restarted_host_does_not_confirm_itself_against_another_on_its_machine`, `tests/simulation/test_disputes.py::test_one_wrong_update_on_one_machine_is_got_past_although_hosts_are_restarted`.

**Cost.** A new host no longer confirms a side on its machine that has died, so a lasting fault takes one more host to get past. After a stop or a failure in a tie between two hosts of one machine, a resume pauses
until the disputed result has two hosts and each other stage has a second, or until `--from-save` is given. A fault in the record of blame has one more field.
