"""The agent: the process that `unbroken run` or `unbroken join` starts on each host. It never trains.

main, host                 the stages of the start, in their order, and what they all use
job_checks, resuming       the stages that check the job against the run, and choose the step to start from
startup_checks, addresses  the checks of the directory and the ports, and this host's own address
turns                      in a crowd of starting hosts, lets a few go first
launching                  the stage that joins the live launch or makes one; its docstring lists its parts
supervisor                 the main loop, from the first worker's start to the exit status
worker_processes           starts, watches and restarts the workers; `core_rotation` evens out their speeds
fork_client, fork_server   start every process by forking one that has already imported PyTorch
coordinator_client         finds the coordinator, and starts a candidate if there is none; see also `election_backoff`
connections, routes        the sockets towards the coordinator, and the choice between a direct and a relayed route
watcher, roll_calls        the failure detector that goes on evicting without a coordinator, and its sockets
notices                    what that detector learns from etcd when most hosts do not answer
relay                      in a large run, a process that batches other hosts' messages to the coordinator
event_feed                 passes the run's events to the display, and fills gaps from the store
preflight_runner/          runs the checks of the preflight package in short-lived processes
spot_checks/               the processes that recompute samples of the workers' results
etcd_server, linux         the private etcd of `unbroken run`; system calls that keep processes from leaking
reference                  `unbroken reference`, which trains in one process in place of an agent
"""
