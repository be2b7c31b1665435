# In a tie between two hosts on one machine, a restarted host confirms its own wrong update

Severity: wrong answer. Status: open.

**How it showed.** Two `join`s with one host name tie. The faulty one is started again, is still faulty, and now counts as a third host. A stop of the whole run forgets such a tie.

**Found by.** An independent tester of this fix: [two hosts must compute a disputed result](side-of-a-tie-alone-before-the-tie.md).

**Cause.** A host has no identity but its host name that outlasts a restart. So the run cannot tell the restarted side from a new host that confirms a sound side which has died.

**Why it is open.** [Between machines](restarted-host-confirms-itself.md) this is fixed. To distrust each newcomer on one machine would end or pause runs that recover today, and a resume with one worker could never pass the step.
That has not been tried. It takes a fault that follows one command through a restart and spares its neighbours, such as a bad core to which it is pinned.

**Test.** `tests/simulation/test_known_issues.py::test_a_restarted_host_does_not_confirm_itself_against_another_on_its_machine`, which is expected to fail.
