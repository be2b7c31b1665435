# A host of fae5830 that was frozen during the upgrade undid --from-save

Severity: lost work. Status: fixed.

**How it showed.** The upgraded run went back to step 0, saved, and was stopped. The old host woke, was elected, went on from its abandoned step, and pruned the new checkpoints. Its own then counted.

**Found by.** An independent tester of the operator's tools.

**Cause.** That version knows no timelines. It takes its term from the history, and so its checkpoints seemed to be of the new timeline.

**Fix.** Before a run of revision 1 goes back, it gets an `in-doubt.json` that doubts no step. An old coordinator looks there once it is elected, and exits 2 with the words in that file. This version passes over it.
[One that needs no election](older-coordinator-prunes-a-timeline.md) has a fix of its own.

**Test.** The code and its test went with the timelines' markers. A conversion now [leaves such a marker](older-coordinator-prunes-a-timeline.md), which has a test.

**Cost.** One more small file in such a run.
