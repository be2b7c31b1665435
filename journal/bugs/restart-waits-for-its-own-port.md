# A restart with few `--ports` took its own port for a frozen run

Severity: broken promise. Status: fixed.

**How it showed.** After all hosts were killed, the first step came after 67 s.

**Found by.** An independent tester of the fixes.

**Cause.** A starting host listened for a call back at once, perhaps on a port of the dead launch. The wait for a frozen launch had just grown to twelve deadlines.

**Fix.** It listens only once a coordinator has shaken hands.

**Cost.** A join sends one more request.

**Test.** `tests/agent/test_launch_search.py::test_no_starting_host_s_port_is_taken_for_a_frozen_launch`
