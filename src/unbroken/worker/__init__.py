"""A worker process: it holds the layers of one pipeline stage, and trains them on the coordinator's commands.

Start with train_step.py, which shows one step from data to commit.

    train_step.py   one training step
    pipeline.py     runs the step's forward passes, backward passes and all-reduces in the schedule's order
    attempt.py      runs one pass, and keeps the finished passes so that a fault does not waste them
    router.py       sends each pass's output to the worker that needs it
    replica.py      the worker's parameters and optimizer state, and their hashes
    loading.py      fetches the layers that a new layout assigns to the worker
    hand_over.py    moves layer states between the workers of a new layout, as each has room for them
    snapshots.py    cuts a layer state into pieces for the network, and loads it from them
    catch_up.py     brings a worker that is behind up to date, from a peer replica
    courier.py      carries a checkpoint's shards to a worker that has joined since it began
    emergency.py    saves the state for a stop, with or without a coordinator; it reads through state_access.py
    protocol.py     turns the coordinator's commands into tasks, and the results into reports; it has no I/O
    trainer.py      runs those tasks, on the training thread
    process.py      the process's entry point, and its network thread
"""
