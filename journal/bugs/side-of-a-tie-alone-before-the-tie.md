# After a tie, its faulty side can compute the steps since the checkpoint alone

Severity: crash or hang. Status: open.

**How it showed.** In an independent audit (seed 3609), two hosts were left out for earlier wrong updates. A third tied with its replica at step 206, and the coordinator died.
The successor restored step 204 and gave the faulty host a stage alone. Its step 205 differed from the history, and all hosts exited 2 with a message about an edited job.
In the simulation, a variant in which the faulty side keeps a replica neither failed nor finished within 60 deadlines. That was not looked into.

**Cause.** A lone side of a tie is checked at the disputed step, but not at the steps before it. There only the comparison with the history stops it,
so a step that the history lacks would probably go unchecked.

**Fix.** None was attempted. A side of an open tie should have a replica in every step, or the run should pause.

**Test.** `tests/simulation/test_known_issues.py::test_no_side_of_a_tie_computes_the_steps_before_it_alone` is expected to fail.

**Cost.** The run exits 2. Remove the bad host, and resume.
