# A Hugging Face model from scratch left its activation's parameters uninitialised

Severity: broken promise. Status: fixed.

**How it showed.** With `prelu` or `xielu`, the job was refused, and the message blamed the user's builder.

**Found by.** An independent tester of jobs.

**Cause.** A layer is made with `to_empty` and `_init_weights`, which knows nothing of what an activation's constructor sets.

**Fix.** An activation with weights gets those of a new instance.

**Test.** `test_an_activation_s_parameters_begin_as_in_transformers` in `tests/integrations/test_huggingface.py`.

**Cost.** None.
