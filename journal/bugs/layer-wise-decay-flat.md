# Layer-wise decay gave every layer the full rate

Severity: wrong answer. Status: fixed.

**How it showed.** `optimizer` took the model's depth from its list. The losses were up to 60% from the plain loop's.

**Cause.** Each layer's list had only that layer.

**Fix.** As for [layers that were never trained](layers-never-trained.md). A function that chooses by layer on purpose is told apart, since for the whole model it loses a setting that some layer has. An independent audit showed that this alone let `any("lora" in name ...)` and a rate from `named[-1]` train by layer in silence. So the function must also go by the first name in its list, which is tried with each layer first, or else the whole model's optimizer must fail to update where the layers' do.

An optimizer that kept a list by position then failed at step 1 with a traceback, since the list also had the other layers' stand-ins. It is now refused if a layer's part fails in a trial in which the whole model's optimizer works
(`test_what_would_differ_from_the_plain_loop_is_refused`).

The updates of a function that goes by its first name are not compared with the whole model's, on purpose. It is written for one layer at a time, so it means the plain loop with an optimizer for each layer, and it trains as that
does even if it counts its parameters (`test_an_optimizer_that_chooses_by_its_layer_may_also_count_the_layer_s_parameters`). The comparison would refuse that sound job.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** Building a layer makes the whole model's optimizer, which takes 0.12 s with 744 groups. The preflight does that about a dozen times for each layer. Up to 64 empty groups are kept and hashed.
