# `replay` blamed sound workers

Severity: wrong answer. Status: fixed.

**How it showed.** It said that steps differed for an edited job, for a run of 0.2 with an optimizer of its own, and for a run that was resumed with more `steps` or with `on_nonfinite="skip"`.

**Found by.** Independent testers of the operator's tools and of jobs.

**Cause.** It never compared the pinned texts. It compared hashes of two formats. And run.json kept the arguments of the first start.

**Fix.** If a step differs, `replay` compares the texts as a resume does, and exits 2 for an edit. It does not refuse earlier, so that a job with an added `print` can be replayed. Of a state that format 2 hashed otherwise, it compares the weights. Each launch records its arguments.

**Cost.** One listing at each launch, and one write if its arguments are new.

**Test.** `tests/observe/test_verdicts.py::test_replay_blames_no_worker_for_an_edit`, `tests/observe/test_verdicts.py::test_replay_has_the_arguments_of_the_latest_launch`, `tests/golden/test_own_optimizers.py::test_its_steps_are_replayed_as_recorded`
