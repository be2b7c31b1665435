# A checkpoint's own `lm_head` was replaced by the embedding if its configuration tied the two

Severity: wrong answer. Status: fixed.

**How it showed.** The loss of step 1 was 4.88, and transformers gave 0.031 for the same folder.

**Cause.** `CausalLM` trusted `tie_word_embeddings`. transformers unties the weights if the files hold both and they differ.

**Fix.** `CausalLM` compares the two tensors, a block of rows at a time, and unties as transformers does. The export's configuration says so.

**Test.** `tests/integrations/test_huggingface.py::test_a_head_of_its_own_is_kept_though_the_configuration_ties_it`

**Cost.** If a tied folder holds both tensors, each process reads them as it loads the job. A run of revision 1 keeps its old arithmetic.
