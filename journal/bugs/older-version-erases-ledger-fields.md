# An older version resumed a run, and erased its changes of the future

Severity: lost record. Status: fixed.

**How it showed.** A host that still had bbf2f81a trained a run whose evaluation a resume had changed. It wrote the ledger's snapshot without `revisions`, and `verify` failed the sound run from then on.

**Found by.** An independent tester of the operator's tools, which is a model.

**Cause.** Readers ignored unknown fields. [The fence against 0.3.0](host-of-0-3-0-takes-an-upgraded-run.md) had mended that for one version, and nobody renewed it for the next field.

**Fix.** A reader now refuses a record with any field that it does not know, at any depth, or with a later `version`. So no later field needs a fence. The versions up to 0.4.0 get a last one: the same two keys in the other order.
`save`, `stop` and `drain` refuse a live run of another protocol, whose hosts their entry would end.

**Cost.** There is no way back to 0.4.0 after the first start. Each record is decoded twice.

**Test.** `tests/checkpoint/test_ledger.py::test_a_field_that_this_version_would_erase_asks_for_an_upgrade` and `test_version_0_4_0_can_decode_no_record_and_its_own_are_read`.
