# Whoever can write to the store can replace the weights

Severity: security. Status: open.

**How it showed.** It has not been tried. A manifest and its shards can be replaced together, and a resume then trains on from them.

**Found by.** Reading, by a model.

**Cause.** Nothing in the store is signed. `run` makes a new token for each start, so [there is no lasting key](copied-run-chooses-the-job.md).

**Fix.** None yet. To try: sign the record and the manifests wherever the user gives a token, and refuse an unsigned one from then on.

**Test.** None yet. It needs that key first.
