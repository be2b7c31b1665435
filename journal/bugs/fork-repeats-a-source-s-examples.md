# A fork with other weights repeated or passed over a source's examples

Severity: wrong answer. Status: fixed.

**How it showed.** After a fork from 9:1 to 1:1, all 350 examples of the first source were repeats, while 740 had never come.

**Found by.** An independent tester who tried other trainers' bug reports and the files that users bring.

**Cause.** The fork counted each source's turns from position 0 with its own weights.

**Fix.** A run records its mixture. A fork counts the parent's turns from that, and keeps each source's order and offset in `run.json` ([mixtures.md](../mixtures.md)).

**Cost.** Each start loads one example of each source, and follows changing weights to the run's end. A parent that no start of this version has seen has no record. Its fork counts as before, and says so.

**Test.** `tests/data/test_mixture_counts.py`: `test_each_source_goes_on_through_forks_that_mix_it_anew` and `test_a_real_fork_with_other_weights_goes_on_in_each_source`.
