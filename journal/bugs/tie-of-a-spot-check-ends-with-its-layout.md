# A new layout keeps the third machine from deciding a spot check

Severity: crash or hang. Status: fixed.

**How it showed.** One of three machines miscalculated while steps were computed again. In about one run of seven, all hosts exited 1 with "one of the two computes wrongly", although the two sound ones should have barred it and gone on.
When the fault began in a step that sends samples to other hosts, that happened in three runs of six.

**Found by.** An independent tester, a model.

**Cause.** A check's messages belonged to a generation. If one host had disagreed and the generation ended before the third had answered, the worker concluded without a culprit.
A step that contradicts the history ends its generation just then. The search for its cause also leaves machines out, and a worker without a place could not be asked.

**Fix.** From the first difference on, the check's messages belong to no generation (`Transport.send_letter`). A layout of one or two machines names spares on others, which are asked too.
The first request stays a numbered message, since `--checks all` waits for its answer, and must notice its loss. If a letter is lost, the host that disagreed makes its own finding after 10 s, as before.

**Cost.** None.

**Test.** `tests/worker/test_third_opinions.py`
