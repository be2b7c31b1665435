"""The agent: the process that `unbroken run` or `unbroken join` starts on each host. It never trains.

main, host    the stages of the start, in their order, and what they all use
supervisor    the main loop, from the first worker's start to the exit status
checking/     checks the job before it trains, and samples of the workers' results while it does
joining/      finds the run in the store, and joins its live launch or makes one
following/    keeps in touch with the coordinator, and finds failures while there is none
processes/    starts, watches and ends the host's processes
init_from/    begins a run from another's checkpoint
etcd_server   the private etcd of `unbroken run`
reference     `unbroken reference`, which trains in one process in place of an agent
"""
