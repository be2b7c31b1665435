# The preflight overwrites the weights that a hook has saved

Severity: lost work. Status: fixed.

**How it showed.** A hook called `torch.save` every 50 updates. After a resume, or a mere `plan`, the files of steps 50 and 100 held untrained miniatures.

**Found by.** An independent tester of jobs and connectors.

**Cause.** Only the trials at false counts were confined. The others run the job's hooks too.

**Fix.** During the preflight's trial updates, what would replace an existing file goes to memory (`preflight/overwrites.py`). That covers calls by the names `open`, `os.replace`, `os.rename` and `torch.save`, and `safetensors.torch`. [Other changes to files](trials-delete-a-hook-s-files.md) remain.

**Test.** The code and its test went with the trials. See [the sealed update](../sealed-update.md), and `tests/numerics/test_sealed_update.py`.

**Cost.** Up to 64 such files are held in memory while a layer is tried.
