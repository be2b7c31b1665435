# After a tie, its faulty side can compute the steps since the checkpoint alone

Severity: wrong answer. Status: fixed.

**How it showed.** Two hosts were left out for earlier wrong updates. A third tied with its replica at step 206, and the coordinator died.
The successor restored step 204 and gave the faulty host a stage alone. Its step 205 differed from the history, and all hosts exited 2 with a message about an edited job.
Without a failover, the simulation showed that such a step is reported with wrong bits. It also showed a variant that never ended, which now finishes.

**Found by.** An independent audit (seed 3609).

**Cause.** A lone side of a tie was checked at the disputed step, but not at the steps before it. A lone side's gradient sum was not checked against its claim at all.

**Fix.** `coordinator/ties.py` has one rule for updates and sums: a disputed result counts only once two hosts have computed it. Until the disputed step, each side needs a replica on another host, and it drops an update for which that replica was lost. To find such a layout, workers change places, left-out hosts are taken back, and fewer stages are tried.

**Test.** `tests/simulation/test_disputes.py::test_no_side_of_a_tie_computes_the_steps_before_it_alone`, `tests/simulation/test_disputes.py::test_the_last_side_of_a_tie_waits_for_a_replica`, and the seeds from 47000000000.

**Cost.** If no layout gives a side a replica, the run pauses until a worker joins, even if that side was the sound one.
