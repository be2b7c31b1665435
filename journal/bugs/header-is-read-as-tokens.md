# `TokenShards` read headers, and halves of wider ids, as tokens

Severity: wrong answer. Status: fixed.

**How it showed.** A run on llm.c's shards trained on their headers. The documented commands wrote `uint32` for a large vocabulary, and read it as `uint16`. Both exited 0.

**Found by.** An independent tester who tried other trainers' bug reports and the files that users bring.

**Cause.** Only a file's suffix and size were checked.

**Fix.** `data/flat_tokens.py` looks at the first 1,024 bytes for known formats, text and wider ids, and refuses the file by name. Skipping a known header would have changed stored runs' bits. `examples/llama.py` keeps its default type, so that its runs still resume.

A later audit found two more cases. LitData's chunks have no magic bytes, and are now told by their table of offsets, whose last entry is the file's size.
And the signature of safetensors tested only one token of an int64 file, so it now needs the text of a header too.

**Cost.** A start reads the heads of up to 1,024 files on a disk, or about 32 on S3. Each other file costs one more read in each process. A header of an unknown format still passes.

**Test.** `tests/data/test_token_files.py`: `test_a_file_that_is_not_flat_tokens_is_refused_by_name`, against `test_odd_tokens_are_still_tokens`.
