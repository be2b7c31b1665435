# `run` and `export` accepted a manifest that listed no state

Severity: wrong answer. Status: fixed.

**How it showed.** With a forged manifest that had no parts, both exited 0.

**Cause.** A manifest was checked only against itself.

**Fix.** Its layer states must be those of `run.json`.

**Test.** `tests/checkpoint/test_counting.py::test_a_manifest_must_list_every_layer_state`

**Cost.** Reading a manifest also reads `run.json`.
