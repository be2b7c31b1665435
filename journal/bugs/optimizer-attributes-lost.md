# A resume lost what an optimizer kept in plain attributes

Severity: wrong answer. Status: fixed.

**How it showed.** Lookahead with a period of 128, and a low-rank basis in a layer of 36 MiB, had other weights after a resume, with exit 0.

**Cause.** Only `state` and `param_groups` were saved. The preflight's trials were too short and too small to notice, and spot checks skip large layers.

**Fix.** Each real update is wrapped in fingerprints of the attributes, and whatever changes becomes part of the layer state (`numerics/optimizer_attributes.py`). The run stops if that cannot be saved. The preflight leaves out attributes that differ by worker and have no effect, and tries one resume at the real size.

An independent audit found two faults. A timer that was first set after the preflight's trials was hashed, so replicas disagreed. Now only counts and tensors are hashed, and other attributes are saved beside them as notes
(`test_replicas_agree_and_share_a_checkpoint_although_a_timer_starts_late`). The price is that a flipped bit in a note shows only when it acts on the weights. And a count in a global that acts late was accepted. The preflight now tries
other values of it, as it does for a layer's counts (`tests/preflight/test_whole_optimizer.py::test_a_count_in_a_global_is_refused_if_it_would_act_late`). [Some counts remain out of reach](optimizer-counts-out-of-reach.md).

A second audit showed that a late timer in whole nanoseconds, or the step of the last report, still passed for a count, so replicas disagreed. Now a count is an integer that the first update changed by 1
(`test_a_count_of_updates_is_hashed_also_after_a_resume`). A count in a global dictionary was missed if its key was an object, and a parameter as the key ended the whole search
(`tests/preflight/test_whole_optimizer.py::test_a_count_in_a_global_dictionary_is_refused_if_it_would_act_late`). And a worker whose layers all had more than 32 MiB of state had no update checked, without a word. Now its smallest
is checked if there is memory, and otherwise it warns (`tests/worker/test_trainer.py::test_a_large_update_by_the_user_s_optimizer_is_checked_or_else_reported`).

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** Constant attributes are hashed twice in each update. An earlier run is refused if such an attribute has an effect.
