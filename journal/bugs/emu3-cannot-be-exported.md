# An Emu3 trained, but `export --huggingface` refused it

Severity: broken promise. Status: fixed.

**How it showed.** It exited 2, with "no causal language model of type emu3_text_model".

**Found by.** An independent tester of the fixes.

**Cause.** A model keeps only the text part of its configuration. For Emu3 and Mllama, `AutoModelForCausalLM` knows that part only within the whole.

**Fix.** The export puts such a part back into a whole configuration.

**Cost.** None. The parts for images have their default settings, and no weights.

**Test.** `tests/integrations/test_exports.py::test_an_emu3_is_exported`. For Mllama only the configuration was tried.
