# A stop during a large run's failover stalled, and evicted the relays' own workers

Severity: broken promise. Status: open.

**How it showed.** On 497 hosts at `2d0d2cdd`, the coordinator's host vanished 1.5 s after `unbroken stop`. The other spare won, and had a layout of all workers 10 s after the order. Then nothing happened for 11 s, while the one relay that we looked at was three times as busy as before.
Exactly the workers on the 16 relays' hosts were then evicted, as "its reports arrive, but no command reaches it" or "only old reports have come". The checkpoint came 25 s after the order, and had the last step. `stop` exited 0, and `verify` passed.
In a second such run `stop` took 10 s, and nobody was evicted. There a worker's host won. Without a failover it took 5 s.

**Found by.** Our own [run on 497 hosts](../where-the-time-goes.md#hard-faults), once in two tries.

**Cause.** Unknown. One lead: a host that is stopping no longer reports its relay's address, and only a coordinator that has heard it before remembers it (`Relays._listed`).
Among 60 simulated hosts that had all stopped offering relays, a successor dropped all six within two deadlines, where the first coordinator kept them. But nobody was evicted there, and the real successor listed its relays until after the evictions.

**Fix.** None was tried. Let a stopping relay report its address, and mark it as not on offer.

**Test.** None yet. Five orders of a stop and a failover among 100 simulated hosts all ended within 6 s, and evicted nobody.
