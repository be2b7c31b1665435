# A run that failed on a bad example could not go on, if the fingerprint had sampled that example

Severity: lost work. Status: fixed.

**How it showed.** A run failed on a label that was out of range. With the label mended it was refused, and without that it failed again. Any data set of up to 512 examples had this.

**Found by.** An independent tester of the operator's tools.

**Cause.** `arithmetic.json` has hashes of up to 512 examples, and their comparison knew nothing of mends.

**Fix.** After a failure, samples that no step has used may change, if the check of the batches agrees. The first such host records its samples (`checkpoint/records/mends.py`).

**Test.** `tests/checkpoint/test_edited_resume.py::test_a_bad_example_may_be_mended_although_the_fingerprint_has_sampled_it`.

**Cost.** None.
