# Each checkpoint waited for one delete after another

Severity: broken promise. Status: fixed.

**How it showed.** With 48 shards on S3 at 50 ms a request, checkpoints came every 16 s once pruning began, against 4 s before.

**Found by.** An independent tester of the limits.

**Cause.** One thread deleted, and read the ledger twice before each file. No permit is granted until that has ended.

**Fix.** Sixteen deletes run side by side, with one look at the ledger for 128 of them. The ledger has already made each of them safe at any later time.

**Cost.** A deposed coordinator may make up to 128 needless deletes. [many-shards.md](../many-shards.md) has the later design, for 36,000 shards.

**Test.** `tests/checkpoint/test_full_stores.py::test_a_clean_up_deletes_side_by_side`.
