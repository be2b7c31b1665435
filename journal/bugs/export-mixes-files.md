# An export mixed two tokenizers, or kept a part of the export before it

Severity: wrong answer. Status: fixed.

**How it showed.** `--huggingface MODEL` gave MODEL's chat template with the run's vocabulary. A plain export left the earlier `config.json`, so `from_pretrained` loaded random weights.

**Found by.** Independent testers of users' files and of the operator's tools.

**Cause.** Both were merged file by file.

**Fix.** A tokenizer comes whole from one place. The weights' metadata lists the export's other files, and the next export removes just those. The configuration goes first and comes last, so a crash leaves nothing that loads wrongly. The next export also removes a killed one's drafts.

**Cost.** An export of an earlier version has no list. Its configurations are removed, and its tokenizer stays unless it is overwritten.

**Test.** `tests/integrations/test_exports.py`: `test_an_export_has_one_tokenizer_and_replaces_the_earlier_export_whole`.
