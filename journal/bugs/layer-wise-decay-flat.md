# Layer-wise decay gave every layer the full rate

Severity: wrong answer. Status: fixed.

**How it showed.** `optimizer` took the model's depth from its list. The losses were up to 60% from the plain loop's.

**Cause.** Each layer's list had only that layer.

**Fix.** As for [layers that were never trained](layers-never-trained.md). A function that chooses by layer on purpose is told apart, since for the whole model it loses a setting that some layer has. An independent audit showed that this alone let `any("lora" in name ...)` and a rate from `named[-1]` train by layer in silence. So the function must also go by the first name in its list, which is tried with each layer first, or else the whole model's optimizer must fail to update where the layers' do.

**Test.** `tests/preflight/test_whole_optimizer.py::test_a_recipe_trains_as_in_the_plain_loop`, `tests/preflight/test_whole_optimizer.py::test_an_earlier_run_that_trained_wrongly_is_refused`, `tests/preflight/test_whole_optimizer.py::test_an_optimizer_may_choose_by_its_layer`

**Cost.** Building a layer makes the whole model's optimizer, which takes 0.12 s with 744 groups. The preflight does that about a dozen times for each layer. Up to 64 empty groups are kept and hashed.
