# A buffer with two names was missing from an export

Severity: wrong answer. Status: fixed.

**How it showed.** A buffer that was registered twice, first with `persistent=False`, was in no checkpoint. A saved value also never reached a layer that had the buffer only under such a name, or as a plain attribute.

**Found by.** An independent tester.

**Cause.** A layer saved a tensor or not by the one name that it had for it.

**Fix.** A layer saves every tensor that the uncut model saves under any name. A stored run keeps its list of weights.

**Cost.** None.

**Test.** `tests/forks/test_entries.py::test_a_buffer_is_saved_and_loaded_whichever_of_its_names_a_layer_uses`
