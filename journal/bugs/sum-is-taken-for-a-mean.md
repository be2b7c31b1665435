# The manual's DPO loss, and a module that sums its own loss, were refused as means

Severity: broken promise. Status: fixed.

**How it showed.** `dpo_loss` with a vocabulary of 32,000 exited 2 if the first chosen answers were the longer ones. So did a module with `logits / 8` and a micro-batch of 8, or with `main + 0.5 * second` and one of 2.

**Found by.** Independent testers.

**Cause.** A large output was compared only as one copy and two. DPO then pairs each row with its own copy, and the loss falls as a mean's would.
A loss that takes only one size of batch was refused for any factor of one over that size, wherever it stood.

**Fix.** Two copies are compared with four before a refusal. A suspect operation counts only if doubling its result about doubles the loss. `unchecked=["check for a mean"]` overrules both.

**Test.** `tests/preflight/test_unmade_checks.py`.

**Cost.** One more call of the loss, only before a refusal.
