# `verify` and `export` passed a checkpoint whose weights had another shape or type

Severity: wrong answer. Status: fixed.

**How it showed.** A shard's header was changed, with the checksums put right. So was a manifest, to list no layer, and `export` wrote an empty model.

**Cause.** A tensor's hash covers only its bytes, and neither command builds the model.

**Fix.** Both read shards with `observe/checked_tensors.py`. It loads the tensors as a resume does, hashes them, and compares each weight and buffer
with the type and shape in run.json. An optimizer's tensors have no such record, so forging their header still takes write access to the store and is
not detected.

**Test.** `tests/observe/test_verify.py::test_everything_that_reads_a_record`, in `TAMPERING` and
`export_refuses_a_changed_type_and_an_empty_manifest`.

**Cost.** `export` hashes what it reads.

An independent audit left the optimizer's tensors as they are. A shard's checksum covers its header, so damage is found. A forger must also rewrite the manifest, and
could as well rewrite any record of types in the store, or the weights themselves, since no hash there has a key. SECURITY.md says so.
