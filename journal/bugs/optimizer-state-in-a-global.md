# A resume loses an optimizer's tensors in a global

Severity: wrong answer. Status: open.

**How it showed.** An average of the weights in a global dictionary, which is copied back once at update 121, is accepted and not saved.

**Found by.** Its author, while fixing [the loss of held state](held-state-lost-at-resume.md).

**Cause.** A global, or an object that all layers' optimizers share, belongs to no layer state. The same goes for a container or an object that a builder puts on a parameter, since the preflight's miniatures share it. Its contents depend on the layout.

**Fix.** None yet. The preflight refuses such a job if the state acts within 106 updates, or if an attribute holds it and it acts at a round count. Refusing every such job would refuse shared logs too.

**Test.** `tests/checkpoint/test_held_state.py::test_a_copy_of_the_weights_in_a_global_is_refused` (xfail)

**Cost.** None.
