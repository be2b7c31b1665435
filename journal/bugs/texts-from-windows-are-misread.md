# Texts with a byte order mark, or in UTF-16, were garbled or refused blindly

Severity: wrong answer. Status: fixed.

**How it showed.** `examples/make_shards.py` made a token of the mark, and junk of UTF-16. `plan` refused a description with the mark, and named no cause.

**Found by.** An independent tester who tried other trainers' bug reports and the files that users bring.

**Cause.** They decoded plain UTF-8, and `make_shards.py` replaced what was invalid.

**Fix.** These two and `chaos --faults` decode with `utf-8-sig`, and name a file that is in another encoding.

**Cost.** `make_shards.py` reads each text twice, so that a refusal leaves no shards.

**Test.** `tests/data/test_token_files.py`: `test_texts_from_windows_are_read_or_named`.
