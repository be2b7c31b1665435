# A fork or an export misses a change in the job

Severity: wrong answer. Status: fixed.

**How it showed.** A fork took the checkpoint of a model with another activation, and ignored a new first value in the job's own optimizer. `export --huggingface` wrote a model whose builder had replaced a module, and left out base weights that a fork's parent had trained.

**Found by.** An independent audit.

**Cause.** Only classes, weights and the optimizer's groups were compared. The hashes by which a resume notices code depend on the data and the processor, which a fork may change.

**Fix.** `layers.json` has a hash of each module's bytecode and of the settings that it names, and the numbers that an own optimizer begins with. A fork or an export refuses a difference, and `--changed-layers` accepts one in the layers.
Comparing outputs was rejected: it needs a tolerance between processors, and a layer that begins at zero hides its code. The price is that a harmless rewrite of `forward` needs the flag too.

**Test.** `tests/preflight/test_definitions.py`, `tests/forks/test_recipes.py`, `tests/integrations/test_huggingface.py`.
