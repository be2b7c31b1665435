# --retract refuses other learning rates in the steps that it discards

Severity: broken promise. Status: not a bug.

**How it showed.** A resume with `--retract` and another schedule after the checkpoint exited 2. The documents had said only that nothing checks the job's code for those steps.

**Found by.** An independent tester of [the fix that added the flag](wrong-history-blocks-every-resume.md).

**Cause.** A host compares data and rates with the history before it goes back.

**Fix.** None. The flag is for a miscalculation of the same job, and a refusal loses nothing. The documents now say so.

**Test.** None.

**Cost.** None.
