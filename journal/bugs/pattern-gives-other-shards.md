# `TokenShards` took hidden files on S3, and left out shards behind broken links

Severity: wrong answer. Status: fixed.

**How it showed.** `*.bin` on S3 trained on the `._a.bin` that macOS leaves. On a disk, a link to a disk that was not mounted was passed over in silence.

**Found by.** Independent testers of stores and of the files that users bring.

**Cause.** S3 had a matcher of its own. On a disk, `glob` hides every error, and `**/**` gave a file several times.

**Fix.** `data/patterns.py` walks both stores by the same rules. A broken link or an unreadable folder is refused by name.

**Cost.** A stored run that trained on a hidden file needs a fork.

**Test.** `tests/data/test_token_files.py`: `test_a_pattern_means_what_it_does_to_glob`, `test_s3_leaves_out_hidden_files_and_checks_every_header` and `test_a_link_that_leads_nowhere_is_named`.
