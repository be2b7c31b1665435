# A stop during a failover of 497 hosts stalled, and evicted the relays' own workers

Severity: broken promise. Status: open.

**How it showed.** The coordinator's host vanished 1.5 s after `unbroken stop`. The 16 relay hosts' healthy workers were evicted 20 s later, as taking no command. The stop saved after 24.7 s, where it had taken 9 s at `d14d9341`. No step was lost. Each figure is of one run.

**Found by.** Our own run on 497 hosts, at `2d0d2cdd`.

**Cause.** In part inferred, from the claims in etcd. The successor's rank stood still for exactly two deadlines, and its table of relays for 19 s, so it was behind with its reading throughout.
The relay hosts' workers are the only ones that connect to it directly. They have no flow control, and get one message read in each round of the relays' batches, so their reports grew old.
We do not know why it was so far behind. Each report of a leaving worker is urgent and takes the slow path, but that was so before. A regression from [the stand-ins](../stand-ins.md) is not ruled out.

**Fix.** None was tried. A relay could pass a leaving worker's report on at once only the first time, and a relay's host could send its own workers through it.

**Test.** None yet. Among 80 and 100 simulated hosts, such a stop evicted nobody. That simulation also showed that a successor lists no relay of a host that is stopping, before the stand-ins too.
