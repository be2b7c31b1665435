"""Communication between the processes of a run.

messages.py     what the coordinator, the workers and the hosts' agents say to each other
backend.py      the interface for a step's activations and all-reduces, and its ZeroMQ implementation
distributed/    the torch.distributed implementation of that interface
all_reduce.py   the all-reduce of integer gradients
transport.py    messages and pings between workers
sockets.py      encrypted ZeroMQ sockets
etcd.py         the etcd client, for the election of a coordinator
"""
