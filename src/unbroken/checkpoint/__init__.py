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

The files in a store:

run.json, arithmetic.json  the run's job, --set arguments, data set and arithmetic, each with a checksum
texts/              hashes of the job's code, arguments and files of settings, which every host must match
layers.json         hashes of the layers' code and settings, for forks and exports
fingerprints/       hashes of the rates to come; the memory that plans start from; the preflight's verdicts; a mixture
pins/               hashes of the data, which every host must match
ledger/             numbered entries that say who may write and which checkpoints count; snapshot.json sums them up
status.json         what `status` shows, and the hosts' speeds and addresses for a restart
orders/LAUNCH/      the signed orders of `save`, `stop` and `drain`
no-coordinator      rewritten by `reference`, and by hosts without a coordinator, to show that they are alive
fork/               the lists of a fork's first shards, and the weights of --weights-only
saves/step-N/       manifest.json: the run's id, every shard's size and checksum, and every tensor's hash
                    *-manifest.json: that of a step that is saved a second time; manifest.json is then only a copy
                    *-contribution.json: one worker's part in an emergency checkpoint, until the next clean-up
                    *.safetensors: the shards, with weights, buffers and optimizer state by layer and name
history/            the events, written by each coordinator
evidence/           each worker's record of its hashes, examples and losses; evidence-from.json says where it begins
reserve.json        the checkpoint that is kept for hosts that have been silent for over an hour
open-checks.json    the hosts that may still report a failed spot check
traces/, tensorboard/, chaos/  the files of --trace and --tensorboard, and the logs of `chaos`
"""
