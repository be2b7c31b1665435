# A MemoryError, or an exception with a huge or non-UTF-8 message, was blamed on Unbroken or paused the run

Severity: crash or hang. Status: fixed.

**How it showed.** A job raised each of them.

**Cause.** The message could not be sent, and a MemoryError ended the worker with the status of an internal error.

**Fix.** The text is shortened and escaped, and a MemoryError has its own status and message.

**Test.** `tests/cli/test_bad_input.py::test_any_exception_of_the_job_fits_in_a_message`

**Cost.** A traceback is cut to 20,000 characters.
