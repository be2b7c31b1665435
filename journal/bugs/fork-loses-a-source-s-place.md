# Some forks into or out of a `Mixture` repeated a source's examples

Severity: wrong answer. Status: fixed.

**How it showed.** Between 42 and 96 of a source's 200 examples came twice before others came once, with exit 0, in four cases:

- The parent has one data set, and the fork mixes it with another of the same length.
- The parent has one unshuffled data set, and the fork mixes it in after it has grown.
- One fork drops a source, and the next takes it back.
- The fork keeps one source of its parent's mixture, as a plain data set.

**Found by.** An independent tester of the fixes.

**Cause.** Only a run with a mixture recorded an example of each source. It kept nothing of a source that it had dropped. And only a fork with a mixture inherited its sources' places.

**Fix.** Every data set counts as a mixture of one. A plain parent is known by one of the examples whose hashes every run has always recorded, so this works for stored runs too.
A fork's origin lists the sources that it lacks, with their places. A data set that no ancestor has read is still read from the parent's position, as the manual has always said.

**Cost.** A fork loads an example of its data set, and `run.json` grows by a line or so for each dropped source. Stored forks keep the order that they began with.

**Test.** `tests/data/test_sources_of_forks.py`
