# The guards for older runs refused sound ones

Severity: broken promise. Status: fixed.

**How it showed.** An older fork of weights with a gradient hook resumed once, and exited 2 the second time. A run of commit c2050e42 with groups from a configuration exited 2, although that commit had today's bits for it.

**Found by.** An independent tester of [those guards](fixes-change-a-stored-run-s-bits.md).

**Cause.** The guard for forks counted this version's own layouts. And every run without a recorded revision was taken for one from before the fixes.

**Fix.** `run.json` records that a later revision has accepted the run, after which no layout counts. A run of format 3 whose first pin has the job's inputs began after the fixes. That is revision 3, and the present one is 4:
it differs only in keeping a layer eager that computes with a float from `random`.

A run of 0.3.0 with such groups resumes too if only one layer state trains, since no other shared them.

**Cost.** The first resume of an older run rewrites `run.json`.

**Test.** `tests/golden/test_revision_2.py::test_this_version_s_layouts_do_not_count_against_an_older_fork` and `test_revision_3_is_refused_only_for_what_has_changed_since`
