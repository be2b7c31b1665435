"""Communication between the processes of a run.

messages.py     what the coordinator, the workers and the hosts' agents say to each other
backend.py      the interface for a step's activations and all-reduces, and its built-in implementation
distributed/    the torch.distributed implementation of that interface
all_reduce.py   the all-reduce of integer gradients
transport.py    messages and pings between workers
connections.py  the sockets that carry those, with links.py, streams.py and encryption.py
sockets.py      encrypted ZeroMQ sockets, for all other processes
optional_work.py  threads for work that may fail or be given up
etcd.py         the etcd client, for the election of a coordinator
"""
