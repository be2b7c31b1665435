# A `Mixture` was refused for its weights at positions that the run never has

Severity: crash or hang. Status: fixed.

**How it showed.** With weights that fall linearly to 0 at the run's end, the run exited 2 in its last step, or before its first.

**Found by.** An independent tester of ordinary jobs.

**Cause.** A mixture looks up to 0.1% ahead to see whether its weights are steady. The preflight sampled positions up to the sum of the sources' sizes.

**Fix.** Where there are no weights ahead, the mixture looks less far. The samples pass over such positions. Each start checks the weights up to the run's real end instead.

**Cost.** None. The order does not depend on `steps`, and is unchanged wherever there was one.

**Test.** `tests/data/test_mixture_counts.py`: `test_weights_need_not_exist_beyond_the_run` and `test_bad_weights_within_the_run_are_refused_before_step_1`.
