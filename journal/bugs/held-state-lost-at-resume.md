# A resume lost the state of a held optimizer, or of a helper from another file

Severity: wrong answer. Status: fixed.

**How it showed.** DiLoCo, and an average of the weights in a class from a neighbouring file or in `AveragedModel`, had other bits after a plain stop and resume, with exit 0. A job with optimizers in a dictionary was stopped by a spot check.

**Found by.** An independent tester of jobs and connectors.

**Cause.** Only listed kinds of object were looked into. State under a tensor that is no parameter was dropped. Attributes came back as copies, so a held optimizer went on with the old tensors.

**Fix.** `numerics/optimizer_owners.py` follows containers, functions, methods, partials, modules, optimizers, the user's objects and any library's object that holds a tensor. What an update changes there is saved, or the run stops. `numerics/aliases.py`
notes which objects are the job's originals, are the same, or share memory, and restores them so. Files, paths and logs are ignored. What the earlier version did not save stays out of the fingerprint, so that its runs resume.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** More is compared in each update of an optimizer that is not PyTorch's own, and the notes in its checkpoints have a new form. A run that resumed from an earlier checkpoint stops when an update changes a copy of the weights which that checkpoint could not hold.
Nothing tells whether the copy would ever act, or had changed before, so this may stop a sound run. Smaller state that such a checkpoint lacks begins anew, as before. [A global is still not saved](optimizer-state-in-a-global.md).
