# A bad host ends the run if nothing shows which host it is

Severity: crash or hang. Status: fixed.

**How it showed.** A host that garbles tensors between stages ended the run with status 1, and nobody was named. Wrong updates or sums end it too, with the workers named, if the run has only two hosts. They may if two hosts are wrong at once.

**Found by.** The simulation.

**Cause.** The checksum of the tensors was one sum over all workers. Between two hosts, nothing can show which is right. Two wrong hosts look like a job that is not deterministic.

**Fix.** A vote has a checksum for each link: the inputs of one model chunk for one micro-batch, with their gradients. Both ends of a link that does not balance get a fault, as for a lost message. A bad host is one of them every time, so it is soon left out.
If eight attempts do not help, or no worker can be spared, four more end the run, and the error names the ends. [A third host breaks any tie](pair-with-one-other-host-stays-tied.md).

Three machines could still fail if the third could not hold the whole pipeline (seed 47000000755). It took the disputed stage, and the other two then tied about the next one.
Now its results from earlier attempts at the step count as votes. And a worker that was proved wrong is not taken back merely to spare the other side a step on trial.
Of the first 400 seeds with three hosts, several stages and one wrong host, so many failed:

| change | violations | runs that ended, which the checks allow |
|---|---|---|
| neither | 4 | 0 |
| the wrong worker is not taken back | 2 | 0 |
| both, as built | 0 | 0 |
| both, and two sides may move to another stage together (not kept, never committed) | 0 | 4 |

Ties between machines no longer blame the job [while some machine repeats its results](../bad-machines.md#ties-between-machines). So two wrong machines are singled out, and a run that cannot do without a wrong one pauses until another joins.

**What remains.** Two machines that each repeat their own result look the same whichever is faulty, so to go on with either gives wrong bits in one of the two cases. Only a third can end that pause.
Results that nobody repeats are just what a job gives that is not deterministic, and that must end the run. So do ties that nothing settles within one machine.

**Test.** `tests/simulation/test_bad_hosts.py::test_a_host_that_garbles_tensors_between_stages_is_left_out`, `tests/simulation/test_bad_hosts.py::test_a_garbling_host_that_is_needed_ends_the_run_and_is_named`,
`tests/simulation/test_bad_machines.py::test_the_sound_machines_go_on_although_two_make_wrong_updates` and `tests/simulation/test_bad_machines.py::test_a_run_that_cannot_do_without_a_bad_machine_waits_for_another`.

**Cost.** A vote grows by some 13 bytes for each micro-batch and cut that the worker handles, and the protocol's number is 4. The sound end of a bad link may be left out for a while too.
A job whose update depends on the machine now pauses with a warning, or fails after 30 attempts, where it failed after four.
