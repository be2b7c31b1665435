# A module's conversion on loading spoiled an export

Severity: wrong answer. Status: fixed.

**How it showed.** A layer transposed its weight in `state_dict`, and back on loading. After `load_export` the model had a loss of 0.66, where the run had 0.09.

**Found by.** An independent tester of the operator's tools.

**Cause.** An export has the weights as they were trained, since `export` runs none of the job's code. `load_export` passed them through the module's conversion.

**Fix.** `load_export` gives such a module its own `state_dict` entries, and then copies each trained weight into place. The preflight notes such weights, and `export` puts them in `extra_state.safetensors`, so that a plain `load_state_dict` reports them as missing. Checkpoints of 0.3.0 lack that note.

**Cost.** One more copy of each weight on loading.

**Test.** `tests/observe/test_verdicts.py::test_an_export_is_not_converted_as_it_is_loaded`
