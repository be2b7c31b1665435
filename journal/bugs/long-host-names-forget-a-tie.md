# Machines with different long or dotted host names count as one

Severity: wrong answer. Status: fixed.

**How it showed.** `node1.rack1.example` and `node1.rack2.example` tie, and the run is stopped. The faulty one resumes alone, and finishes with wrong bits. So it goes with names that differ only after 40 characters.

**Found by.** An independent tester of the core.

**Cause.** A worker's id had the host name up to its first dot and its 40th character, and that part identifies the machine.

**Fix.** If anything is cut off or left out, a checksum of the whole name is added.

**Test.** `tests/agent/test_loops.py::test_different_host_names_are_different_machines`.

**Cost.** The ids of workers on such machines are up to nine characters longer. A machine that is renamed, if only in its domain, counts as another.
