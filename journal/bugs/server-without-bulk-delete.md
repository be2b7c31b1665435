# A server without bulk deletes kept every checkpoint

Severity: broken promise. Status: fixed.

**How it showed.** The run warned, and the bucket filled up.

**Found by.** An independent audit.

**Cause.** The S3 client deleted even one object with `POST /?delete`.

**Fix.** It sends `DELETE`.

**Test.** `tests/checkpoint/test_store.py::test_an_object_is_deleted_with_the_request_that_every_server_has`.
