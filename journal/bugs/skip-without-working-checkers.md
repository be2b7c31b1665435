# Without working checkers, a faulty machine's NaN can skip a sound step

Severity: wrong answer. Status: fixed.

**How it showed.** It takes `on_nonfinite="skip"`, a machine that gets the same NaN twice, and no other machine whose checker can load the job. The run warns that it skips spot checks, and skips the step.

**Found by.** An independent reader, a model, in the test of [the fix for a hang](skip-needed-a-new-layout.md).

**Cause.** A skip waits for another machine's checker. Waiting for ever hung sound runs whose job no longer loaded in a new process, so the worker gives up after three rounds.
0.4.0 asked another machine's worker instead, and had this case right unless a layer masked with `-inf`.

**Fix.** The votes carry the hashes of the micro-batch's passes, and say which of them a checker has repeated. For the others, workers change places until a second machine has got the same hashes (`coordinator/second_opinions.py`).
The first pass about which two attempts differ names two machines, and a third singles out the faulty one. So nothing rests on the guess where the NaN began, which was 0.4.0's mistake.
A gradient that is sparse between two layers, which no checker can be sent, used to go unconfirmed in silence. It now takes this way too.

If no layout gives some layer to a second machine either, the run saves the step before, and exits 1. The message says to mend the checkers or add a host.

We considered letting a peer's *worker* repeat the sample in its own process. That needs no layout, but it runs the job's builder in a process that trains, and fails like the checker if memory is short.

**Cost.** Only without checkers: one more layout and two more attempts at a skipped step, or several of each if most of a pipeline is on one machine. The calm step has no new work.

**Test.** `tests/simulation/test_skipping.py::test_such_a_run_does_not_skip_on_the_word_of_a_faulty_machine` and the tests around it, and `tests/worker/test_skipping.py::test_without_checkers_two_machines_change_places_to_confirm_it`.
The test that such a run gets past a real NaN demanded exactly two attempts. It now demands two machines for each pass.
