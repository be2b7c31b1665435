# A scheduler may first go wrong beyond the steps that are tried

Severity: wrong answer. Status: open.

**How it showed.** A lambda takes a milestone out of a list in its closure, which all layers' schedulers share, at a step beyond the table of rates. Only the first layer of each process then drops its rate.

**Found by.** Its author, while fixing [the shared list of milestones](schedulers-share-their-milestones.md).

**Cause.** The trials end after about 10 s, which is some 100,000 steps or more. Beyond them:

- A change to something shared is not seen, until a resume computes a longer table.
- The positions of groups are compared only at samples 1% apart. Those miss a scheduler that acts at exactly one step. With many kinds of group the samples begin earlier.

Nor is a global variable restored that each scheduler has for itself, if it first matters after step 256.

**Fix.** None yet. Trying every step would delay the start of a long job by minutes. Each worker could step the whole model's scheduler beside its own, but something shared would then change under both.

**Test.** `tests/numerics/test_schedulers.py::test_a_closure_that_schedulers_change_beyond_the_table_is_refused` is expected to fail.

**Cost.** None.
