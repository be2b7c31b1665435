# Packets between workers

## Questions for real hosts

One machine counts packets exactly, but cannot price them: the hosts of cluster-64 pay for a tunnel and a hypervisor that it does not have.

1. On 4 hosts: what do a small message, a bare acknowledgement and a megabyte cost, and how much of that do ZeroMQ's thread, the congestion control,
   the buffers' sizes and the moment of reading change? (`benchmarks/packets.py`)
2. On 8 workers: does a whole step gain what the probe promises?
3. On 16 hosts: does the all-reduce end sooner in one row than in four, with idle hosts adding the slices up, or without BBR's pacing? (`benchmarks/all_reduce_tail.py`)
4. On 32 workers, with the groups and each host's load of short-64 and cluster-64: how many packets and how much processor time are left, and what does a whole step gain?
