# Some forks into or out of a `Mixture` repeat a source's examples

Severity: wrong answer. Status: open.

**How it showed.** Between 42 and 96 of a source's 200 examples came twice before others came once, with exit 0, in four cases:

- The parent has one data set, and the fork mixes it with another of the same length.
- The parent has one unshuffled data set, and the fork mixes it in after it has grown.
- One fork drops a source, and the next takes it back.
- The fork keeps one source of its parent's mixture, as a plain data set.

**Found by.** An independent tester of the fixes.

**Cause.** A run records its sources' first examples only if it has a mixture. It keeps nothing of a source that it has dropped. And only a fork with a mixture inherits its sources' places.

**Fix.** None yet. Left to try: treat every data set as a mixture of one in that record, and keep dropped sources in it.

**Test.** `tests/data/test_sources_of_forks.py` is expected to fail. It lacks the second case.
