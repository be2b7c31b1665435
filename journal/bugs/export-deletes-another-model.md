# `export` deleted the files of another model in OUT

Severity: lost work. Status: fixed.

**How it showed.** An export into a folder with pretrained weights removed them without a word.

**Cause.** It took every file with one of Hugging Face's usual names for an earlier export.

**Fix.** It replaces only files that have an export's metadata, and refuses otherwise. With `--huggingface` it also refuses to overwrite a
configuration or tokenizer that has no earlier export beside it.

**Test.** `tests/observe/test_verify.py::test_everything_that_reads_a_record`, in `export_spares_other_models`.

**Cost.** An earlier export whose files are damaged must be removed by hand.

An independent audit found that another model's index was still deleted if an earlier export lay beside it. An index must now name one of that export's files.
The audit also killed an export before each rename and deletion, over exports of fae5830. No folder had a mix of two exports, and exporting again always worked.
A killed export leaves its hidden `.export-*` folder, as it did before.
