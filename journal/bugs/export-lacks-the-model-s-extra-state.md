# The export lacks the extra state of a `model` itself

Severity: broken promise. Status: fixed.

**How it showed.** A job's `model` had `get_extra_state`, at its root or in a module without parameters outside the blocks. It trained, but `load_export` refused its export, which "lacks _extra_state". `--init-from` refuses such a model's torch.distributed.checkpoint too.

**Found by.** An independent tester, a model.

**Cause.** Only the modules that a layer holds have their extra state saved, and no layer holds these.

**Fix.** Each layer runs its own copy of those modules, so each now saves and loads their extra state.

**Test.** `tests/cutting/test_extra_state.py::test_it_is_exported_and_imported`.
