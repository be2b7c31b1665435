"""Everything that a run keeps in its store (`--dir`): its checkpoints, logs and records.

ledger/    the chain of entries that says who may write, and which checkpoints count. Start here.
attempts   the commit protocol of a checkpoint: permit, manifest, entry; and the clean-up
manifest   the file that describes a checkpoint, and the paths of a checkpoint's files
catalog    reads the committed checkpoints
shards     converts layer states to and from safetensors files; `large_shards` does a large tensor in pieces
writer     a worker's background thread that uploads its shards
held_shards a worker's own shards, and its copies of its peers'; `spill` holds them on disk
emergency  a checkpoint that the workers commit without a coordinator
one_reading lets the checks of a starting host share their reads
retention  which checkpoints are kept
notes      small entries on a host's own disk, for when the store is away or not mounted
store/     the `Store` interface, its directory and S3 backends, and timeouts for a store that hangs
records/   the other files: event history, workers' evidence, run identity and status, traces
"""
