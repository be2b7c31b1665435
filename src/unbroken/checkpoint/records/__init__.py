"""The files in a run's store other than its checkpoints.

run          the run's identity (job and arithmetic) and its current status
orders       what `unbroken save`, `stop` and `drain` ask of a live run
logs         append-only logs: the coordinators' event history, and each worker's evidence for `unbroken verify`
old_evidence deletes the oldest evidence, to leave room for checkpoints
results      the recorded results that a resumed run must reproduce
in_doubt     the steps that a failed spot check has put in doubt
unmarked     failed spot checks that wait in notes until the store can be told
checked_json the checksum of the small JSON files
pins         the hashes of the data that the run uses
footprints   the memory that PyTorch and the job take, which all of a run's coordinators plan with
traces       the timelines that `--trace` records
"""
