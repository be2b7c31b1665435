# What may be deleted

**Problem.** Testers lost sound checkpoints by plain use, in three ways. A save, a pruning, a going back and a late finding each filtered the ledger's checkpoints by a rule of their own.

**Result.** `give_up` in `checkpoint/ledger/state.py` is the only function that takes a checkpoint out. One goes if every timeline that saved it has had that step retracted,
or if it is ordinary and no longer wanted. The clean-up deletes only files with a run's names that no checkpoint needs. Nothing here was timed.

| question | rejected | chosen |
|---|---|---|
| A new timeline saves a step that has a permanent checkpoint. | Keeping both doubles the room with each going back. Keeping the old one fails if the run went back because it is damaged. Plain replacing lets a finding on the new timeline cost a state that the old one had computed soundly. | The new one replaces it, and names the old timeline as its twin if the hashes are equal. |
| How far back does a finding reach? | Sparing only the checkpoints would leave them without a history, so `verify` would fail a return to one. | Each earlier timeline has its own first retracted step, for checkpoints, history and evidence alike. |
| `--retract` names a checkpoint that does not load. | Reading its shards first finds damage, but not a builder that fails or a host with too little memory. | The retraction hides the history at once, and drops checkpoints only after the first layout. |
| The state is a function of the entries, and the function has changed. | Replaying old entries by the new rules would bring back checkpoints whose files are gone, but only once the snapshot is lost. | Entries carry a version. `older_entries.py` keeps the old meaning. |
| The ledger has lost its last entries. | Stopping at any manifest without an entry would refuse a run after a plain crash in a commit. Taking the checkpoints in without asking could resume steps that a lost finding had doubted. | The start stops if the history reports the checkpoint, and `--from-save` takes them in. |
| A start with other retention flags is refused. | Recording the flags only at the first save would leave `--keep-every` unknown until then. | They count at once, and are withdrawn on a refusal. |

A wrong first try: the version of `--keep-every` that workers carry was the number of the ledger's last entry. That rises with every save, so a ledger that never had the flag
overrode a coordinator's own setting. The state now counts the flag's changes.

`tests/checkpoint/test_what_survives.py` checks these rules against a model.

## Two limits that stay

- **A first host without its mount,** of which nothing knows. Refusing a `join` whose `--dir` has no parent would refuse the ordinary `--dir runs/a`, and still miss a bare mount point that is the parent.
- **A full store keeps three checkpoints,** and then none for a host that has long been silent. One is the newest, and it takes two to always have one just over 100 steps old.
  Giving a place to the silent host would make every other finding cost all steps since, and keeping four would save nothing more.
