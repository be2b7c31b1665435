# A stop saved nothing if one stage's only worker had lost the store

Severity: lost work. Status: fixed.

**How it showed.** Three hosts ran two stages, and the lone worker's host could not reach S3. All waited out `--stop-timeout`, although the other two were a whole pipeline.

**Found by.** An independent tester of the core.

**Cause.** Any open attempt counted as progress, so no emergency checkpoint began, in which witnesses write too. And only workers that were not leaving could take a stage over from one that cannot write.

**Fix.** An attempt that waits only for workers without the store starts the emergency. If no pipeline remains, the leaving workers that can write take the stage over.
A worker that gets other layers then no longer reports that it has done its part, which had ended the stop at once.

**Test.** `tests/simulation/test_emergency.py::test_a_stop_saves_although_a_stage_s_only_worker_lacks_the_store`.

**Cost.** Without witnesses, such a stop takes two deadlines and a new layout longer. It still fails if the other workers cannot hold the model.
