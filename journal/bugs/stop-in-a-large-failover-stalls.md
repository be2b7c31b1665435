# A stop during a large run's failover stalled, and evicted the relays' own workers

Severity: broken promise. Status: open.

**How it showed.** On 497 hosts at `2d0d2cdd`, the coordinator's host vanished 1.5 s after `unbroken stop`. The other spare won, and had a layout of all workers 10 s after the order. Then nothing happened for 11 s, while the one relay that we looked at was three times as busy as before.
Exactly the workers on the 16 relays' hosts were then evicted, as "its reports arrive, but no command reaches it" or "only old reports have come". The checkpoint came 25 s after the order, and had the last step. `stop` exited 0, and `verify` passed.
In a second such run `stop` took 10 s, and nobody was evicted. There a worker's host won. Without a failover it took 5 s.

**Found by.** Our own [run on 497 hosts](../where-the-time-goes.md#hard-faults), once in two tries.

**Cause.** In part inferred, from the claims in etcd. The successor's rank stood still for exactly two deadlines, and its table of relays for 19 s, so it was behind with its reading throughout.
The relay hosts' workers are the only ones that connect to it directly. They have no flow control, and get one message read in each round of the relays' batches, so their reports grew old.
We do not know why it was so far behind. Each report of a leaving worker is urgent and takes the slow path, but that was so before. A regression from [the stand-ins](../stand-ins.md) is not ruled out. At `d14d9341` one such stop took 9 s.
Another lead: a host that is stopping no longer reports its relay's address, and only a coordinator that has heard it before remembers it (`Relays._listed`).
Among 60 simulated hosts that had all stopped offering relays, a successor dropped all six within two deadlines, where the first coordinator kept them. But nobody was evicted there, and the real successor listed its relays until after the evictions.

**Fix.** None was tried. Let a stopping relay report its address, and mark it as not on offer. A relay could pass a leaving worker's report on at once only the first time, and a relay's host could send its own workers through it.

**Test.** None yet. Five orders of a stop and a failover among 100 simulated hosts all ended within 6 s, and evicted nobody.
