# Two hosts of one faulty machine outvote another machine

Severity: wrong answer. Status: fixed.

**How it showed.** Two `join`s on one machine get an update wrong alike. The only other replica is evicted as corrupt, and the run goes on with wrong bits. They could also confirm each other after they had been outvoted or barred, and outvote another machine's copy of the data.

**Found by.** An independent tester of the core suspected it, and the simulation showed it.

**Cause.** These rules counted hosts.

**Fix.** Majorities count [parties](hiccup-lets-one-host-keep-its-wrong-update.md). A confirmed result gives way only to one that two machines have computed. Hosts that were barred for wrong results along with their machine cannot check each other.

**Test.** `tests/simulation/test_parties.py::test_one_machine_neither_outvotes_another_nor_outwaits_its_hiccup`, `tests/simulation/test_parties.py::test_two_outvoted_hosts_of_one_machine_do_not_confirm_each_other`, `tests/coordinator/test_inputs.py::test_the_hosts_of_one_machine_share_its_copy`.

**Cost.** Several hosts of one machine against the only other machine are now a tie, which costs a restore and ends the run if it lasts. If it is their data that differs, the run exits 2.
