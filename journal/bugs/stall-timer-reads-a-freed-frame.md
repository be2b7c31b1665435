# A healthy worker crashed as it looked at its training thread's frames

Severity: crash or hang. Status: fixed.

**How it showed.** A worker died of `AttributeError: 'function' object has no attribute 'f_globals'` in its stall timer, once. The same loop on its own also gave a segmentation fault.

**Found by.** An independent audit, with seed 8801.

**Cause.** Python 3.11 may collect garbage while it makes the object for another thread's frame. A finaliser then lets that thread go on, and free the frame.

**Fix.** The three places that walk another thread's frames use `comm/stacks.py`, which holds the collector off.

**Test.** `tests/worker/test_stall_timer.py::test_no_garbage_is_collected_while_the_timer_walks_another_thread_s_frames`.

**Cost.** None.
