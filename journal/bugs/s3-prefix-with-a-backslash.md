# Under an S3 prefix with a backslash, a run seemed to have no history

Severity: broken promise. Status: fixed.

**How it showed.** On SeaweedFS the run trained and resumed, but `history` printed nothing, and `verify` failed.

**Found by.** An independent tester of the operator's tools.

**Cause.** That server lists nothing under such a prefix.

**Fix.** A new run there is refused. One that has begun goes on as before.

**Test.** `tests/agent/test_whose_store.py::test_no_run_begins_under_an_s3_prefix_that_may_not_be_listed`.

**Cost.** The refusal also applies to servers that could list it.
