# Short steps on many hosts

## Questions for real hosts

One machine cannot answer these, since its packets are nearly free.

1. On 64 hosts: where does a step of short-64 go, and does the planner choose the best layout for it?
2. On the same hosts: which of PyTorch's schedules is the best on cluster-64?
