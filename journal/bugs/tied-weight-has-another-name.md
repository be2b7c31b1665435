# A tied weight reached `optimizer` under another name than in the plain loop

Severity: wrong answer. Status: fixed.

**How it showed.** With the head listed first in `tied`, the embedding got the head's weight decay.

**Cause.** The weight had the name of its first use, and `named_parameters` gives that of its earliest layer.

**Fix.** Revision 2 gives `optimizer` the name in the earliest layer. Checkpoints keep the other name.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** An earlier run is refused if the name changes a setting.
