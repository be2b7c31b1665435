# `TokenShards` trained on ids of another width or byte order, and on a list of offsets

Severity: wrong answer. Status: fixed.

**How it showed.** uint16 or uint32 read as uint8, swapped bytes, and uint8 read as uint16 all trained without a word, if the misread ids fitted the vocabulary. A file of the documents' offsets that matched the pattern counted as a shard.

**Found by.** Independent testers.

**Cause.** The only test of the type looked for wider ids, and was skipped for types of one byte.

**Fix.** A start samples 64 KiB from all over the shards, and compares the entropy of each byte's place. A file whose words only rise, and stay within the other shards' size, is taken for offsets. TFRecord is known by its checksum.
The first two are guesses, so `trust_dtype=True` overrules them.

We first judged the whole sample at once. Source code whose words alternate with spaces then looked like wider ids in up to 5 of 40 samples of 16 KiB. Now each of eight parts must show the same.
With 14 kinds of ids in five types, no sound sample of 16 or 64 KiB in 100 each was refused, and at most 2 of 100 with only 4 KiB.
Ids that are spread evenly over both bytes, as in a shuffled vocabulary, cannot be told from bytes this way. Nor is a wrong type looked for in shards of under 4 KiB in all.

**Test.** `tests/data/test_token_widths.py`.

**Cost.** Up to 12 more small reads for each `TokenShards`, whenever the job is loaded.
