# `--set shuffle=false` meant true

Severity: wrong answer. Status: fixed.

**How it showed.** `false` is no Python literal, so `job()` got the string, and any string but the empty one is true.

**Found by.** An independent audit.

**Cause.** `--set` took no notice of the type that `job()` declares.

**Fix.** `job_arguments.py` goes by the annotation, or else the default. A word for a `bool` becomes one, a `str` stays as typed, and a value that cannot be of an annotated type is refused. So are `false`, `no` and `off` for an argument of no known type. We did not convert them there, since a job may compare them as text.

**Test.** `tests/cli/test_typed_values.py`.
