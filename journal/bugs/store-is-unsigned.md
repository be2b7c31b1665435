# Whoever can write to the store can replace the weights

Severity: security. Status: open.

**How it showed.** A manifest and its shards can be replaced together, and a resume then trains on from them.

**Found by.** Reading, by a model.

**Cause.** Nothing in the store is signed. `run` makes a new token for each start, so [there is no lasting key](copied-run-chooses-the-job.md).

**Fix.** None. We tried an HMAC of each manifest, in the commit "Try a signature on each manifest", on a run of four steps:

| the resume | if an unsigned manifest passes | if it is refused |
|---|---|---|
| with the same key | trains | not run |
| with a new key, as SECURITY.md describes a change of the token | exits 1 | not run |
| of a store that was written without the key | trains | exits 1 |
| without a key, as by `run` with its own token | trains, unchecked | not run |

A stored run of an earlier version and a stranger's store are both the third row. So the first form protects nothing, and the second refuses every stored run. Both refuse a new token, and neither covers the default `run`.
Nor does a signed manifest vouch for its shards, which it names by XXH3. That hash is no defence against malice, and SHA-256 took twelve times as long: 1.6 against 19 GB/s on one core.

We did not build the refusal of a folder that others may write. A group's folder and a mount that shows all files as mode 777 are ordinary, and on S3 we cannot tell.

**Left to try,** as a change of the format: a keyed hash of each tensor, made by its writer and checked by its reader, with a flag that adopts a run which has no such hashes or another key. It would cost 0.6 s of a core for each GB of a checkpoint.

**Test.** None yet. It needs that key first.
