# A wrong update that all workers of a stage share is not noticed

Severity: wrong answer. Status: fixed.

**How it showed.** Two machines have two workers each, in two stages, and each has a whole stage. One machine's optimizer flips a bit in step 25. Its workers agree, and the run finishes with wrong bits.

**Found by.** An independent tester of this fix: [two hosts must compute a disputed result](side-of-a-tie-alone-before-the-tie.md).

**Cause.** Updates are checked by comparing replicas, and the planner did not try to mix machines in a data-parallel group.

**Fix.** A group whose workers all have one host name swaps one for a worker of another, unless that would put the other group on one machine, or exceed a worker's memory. If a repair leaves a group on one machine, a new layout follows after the step.
With only two machines, one faulty worker then ties with the other machine. Its neighbours now get to compute the disputed result, which breaks that tie.

On real processes, the run above now goes back to step 20 and ends with the reference's bits. If the optimizer errs every time, the run ends with status 1 before step 25, and names the workers.

A stage that stays on one machine gets [a witness on another](../evidence.md#a-stage-on-one-machine), which applies every update.
If no other machine has the memory, its updates are only sampled there, which is [a limit of the fault model](sampling-misses-rare-faults.md).

**Test.** `tests/simulation/test_disputes.py::test_a_mistake_that_all_workers_of_a_host_share_is_noticed`, `tests/simulation/test_disputes.py::test_a_group_that_is_left_on_one_host_is_mixed_again`, `tests/simulation/test_disputes.py::test_one_faulty_worker_of_two_mixed_hosts_is_found_out_by_its_neighbour`,
`tests/plan/test_plans.py::test_mixing_machines_leaves_out_no_worker_and_exceeds_no_memory`, `tests/worker/test_faulty_machine.py::test_the_run_bars_a_faulty_machine_and_ends_with_the_right_bits`.
`tests/simulation/test_witnesses.py::test_a_mistake_in_a_stage_for_which_no_other_host_has_a_worker_is_noticed`.

**Cost.** A stage that fitted on one machine now sums its gradients over the network, at about 8 bytes a parameter each way. With 2.1 million parameters on the two machines above, a step's TCP traffic rose from 1.1 MB to 17.8 MB.
That was on loopback, so the time on a real network is not known. In 406 random clusters of unequal machines, the predicted step time was the same in the median, 28% longer at the 95th percentile, and 81% at worst. Runs on one machine, or with one worker on each, are unchanged.
In 84 simulated runs without faults, with ample or tight memory and equal or unequal speeds, mixing added no layout and no pause.
With two workers on one machine and one on another, in two stages, the worker without a replica is now one of the two. A lasting fault in the pair then ends the run, for lack of a third host.
