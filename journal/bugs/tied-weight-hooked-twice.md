# A sound job was refused, since `optimizer` registered its hook twice on a tied weight

Severity: broken promise. Status: fixed.

**How it showed.** `optimizer` gave a tied weight a linear hook, and returned an optimizer of its own. The preflight said that the weight got another gradient than in a plain loop. Commit fae5830 trained the job.

**Found by.** An independent tester of jobs and connectors.

**Cause.** A tied weight gets a second optimizer once its initial value is known. The first call's hooks stayed.

**Fix.** The second call's hooks replace the first's, and a weight that the first call froze is unfrozen before it. A weight that `optimizer` hooks also gets its initial value on every stage, since the hook may keep a mask made from it.

**Test.** `tests/numerics/test_update_rules.py::test_a_tied_weight_s_optimizer_is_the_same_on_every_stage`

**Cost.** A stage that shares such a weight briefly builds the layer that initializes it.
