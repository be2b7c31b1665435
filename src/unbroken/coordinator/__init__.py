"""The coordinator decides which workers take part, where each one goes, and when a step or a checkpoint commits.

`Coordinator` in coordinator.py routes every input to these state machines. None has sockets, clocks or threads.

    commit.py         the protocol that commits a step: start reading here
    phases.py         its states; next_action.py says what follows a quiesce
    votes.py          whether a step's votes count; disputes.py does the same for the replicas' hashes
    stopping.py       a stop that was asked for; ending.py has the run's last event
    orders.py         `unbroken save`, `stop` and `drain`
    membership.py     which workers are alive (the states are in liveness.py); rendezvous.py waits for them at a start
    patience.py       how soon a silent worker is suspected; stalls.py leaves out one that keeps stalling
    sightings.py      when each worker was last seen; watchers.py replicates that to the hosts
    mandate.py        whether a coordinator that misses most workers may report them, or must make way
    admission.py      when newcomers join; catch_up.py brings their state up to date
    balancer/         worker speeds, micro-batch quotas and better layouts
    recovery.py       how the run continues after a fault, with repair.py and restore.py
    blame.py          which hosts are left out for their faults; failure_counter.py decides when the job is to blame
    checkpointing.py  when a checkpoint is written and committed; uploads.py says who writes which shard

server.py runs them in a process. It adds sockets (dispatcher.py), the store (storage_thread.py) and etcd (lease.py).
"""
