# The all-reduce's tail on many hosts

## Questions for real hosts

On 497 hosts a group's all-reduce ends 100 to 1,200 ms after its last pass, although the bytes need about 60. The traces show members that wait for one slice while its sender is idle.
Loopback has no such stalls.

1. On 64 hosts: does the tail come from the hops, from the bytes, or from TCP's congestion control and acknowledgements?
2. On the same hosts: what do the pings, which are half of all packets, take from a core that computes?
3. On 64 hosts, in whole runs: the hypervisor stalls a host mostly just after it has been idle. Does a step get shorter if the core never halts?
