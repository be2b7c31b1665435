# A line break in an AWS variable hung the start

Severity: crash or hang. Status: fixed.

**How it showed.** `run` printed tracebacks, and had not exited after 160 s.

**Found by.** An independent audit.

**Cause.** The S3 client panics, and Rust's panic is no `Exception`, so the request never got an answer.

**Fix.** Such a variable is refused by name. Any other panic is an error of the store.

**Test.** `tests/checkpoint/test_store.py::test_a_variable_with_a_line_break_is_refused_by_name`.
