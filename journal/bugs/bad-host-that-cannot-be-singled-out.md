# A bad host still ends the run if nothing shows which host it is

Severity: crash or hang. Status: open.

Fixed for a host that garbles tensors between stages. The status is that of the rest.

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

**What remains.** Two hosts that each repeat their own result look the same whichever is faulty, so to go on with either gives wrong bits in one of the two cases.
Likewise, results that keep differing whichever host is left out are just what a job gives that is not deterministic, and that must end the run.
Two wrong hosts ended the run in 6 of 37 scripted placements among four to six hosts, never with both in one group. The failures of both count towards one limit, and a wrong host may be chosen to check the side of another tie.

Witnesses have widened this. If a faulty host's sound replica dies in their tie, the run used to pause until another host joined. Now the third host, as a witness, ties with the faulty one, and the run ends.
So can a run of three machines in three stages. [Ten cases](../changed-tests.md) pass only without witnesses.

**Left to try.** Pause where two hosts keep tying, since a third may join. The argument holds for a run of two hosts, but not for two wrong hosts among four or more. Two sound hosts agree, which a job that is not deterministic does not, so the run could try each pair before it fails.

**Test.** `tests/simulation/test_bad_hosts.py::test_a_host_that_garbles_tensors_between_stages_is_left_out`, `tests/simulation/test_bad_hosts.py::test_a_garbling_host_that_is_needed_ends_the_run_and_is_named`.
`tests/simulation/test_known_issues.py::test_the_sound_one_of_two_hosts_goes_on_although_the_other_makes_wrong_updates` is expected to fail.
The simulation's seeds 47000000540 and 47000000553 failed at 547cbf3b. In the first, two hosts repeated their tie until the run ended, although a third held the other stage.
They now pass, but only because their layouts and joins have changed.
`tests/simulation/test_known_issues.py::test_two_sound_hosts_go_on_although_the_replica_of_each_makes_wrong_updates` is expected to fail too.

**Cost.** A vote grows by some 13 bytes for each micro-batch and cut that the worker handles, and the protocol's number is 4. The sound end of a bad link may be left out for a while too.
