# A configuration of pydantic turned off the spot checks

Severity: broken promise. Status: fixed.

**How it showed.** The warning said that the job fails in a fresh process.

**Found by.** An independent tester of jobs and connectors.

**Cause.** The checker asks all that a builder reaches for its `__dict__`. A placeholder in `BaseModel` answers with another error than AttributeError.

**Fix.** Any error there means that the object has no attributes to watch.

**Cost.** None.

**Test.** `tests/preflight/test_ordinary_jobs.py::test_a_configuration_with_a_placeholder_can_be_watched`
