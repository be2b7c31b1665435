# A silent name server got the workers that dialled a name evicted

Severity: broken promise. Status: fixed.

**How it showed.** One host joined with `--advertise NAME` while the name server gave no answers. The other hosts' workers were evicted 8 times in 40 s.

**Cause.** ZeroMQ looks a name up on the one thread that carries all of a process's messages.

**Fix.** `comm/names.py` looks names up on other threads, and ZeroMQ is given only addresses. Messages wait for the answer, and a name keeps its last address while none comes.

**Test.** `tests/comm/test_connections.py::test_a_name_that_gets_no_answer_holds_up_no_other_peer`, and the two tests after it.

**Cost.** A first message to a name may wait a fortieth of a deadline, if the name server takes over 3 ms.
