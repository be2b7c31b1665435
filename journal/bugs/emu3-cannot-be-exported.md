# An Emu3 trains, but `export --huggingface` refuses it

Severity: broken promise. Status: open.

**How it showed.** It exits 2, with "no causal language model of type emu3_text_model".

**Found by.** An independent tester of the fixes.

**Cause.** Probably the record keeps only the text model's configuration.

**Fix.** None yet.

**Test.** `tests/integrations/test_exports.py::test_an_emu3_is_exported` is expected to fail.
