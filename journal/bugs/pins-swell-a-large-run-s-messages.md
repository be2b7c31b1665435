# The pins of examples would have swamped a large run's coordinator

Severity: broken promise. Status: fixed.

**How it showed.** We encoded the messages of a first epoch with 2,048 examples a step. No large run had these pins yet.

| | before | after |
|---|---|---|
| one step's pins | 53 KB | 30 KB |
| copies for a host with one worker, in each step | 3 | 2 |
| the steps in an inventory, while the store is away | 1.7 MB | 60 KB |
| to decode those of 1,000 workers in a failover | 42 s | 0.004 s |
| the same with two unrecorded steps | 1.8 s | 0.004 s |

The times are one message's, times 1,000.

**Found by.** This measurement.

**Cause.** The pins travelled as a dictionary in the decision, in the history and in each host's events. Every worker gave its last 32 steps to a new coordinator, who decoded all copies.

**Fix.** They travel as compressed bytes, which only their users unpack. Hosts do not get them. An inventory has fewer steps if those have many pins, and the older ones come from one worker, as in a long outage.
We did not let each worker keep only its own pins. That would cost nearly nothing, but two lost hosts and the coordinator would lose some.

**Cost.** 0.8 ms to pack such a step, and as much to unpack it. The protocol's number rises.

**Test.** `tests/data/test_pinned_runs.py::test_the_pins_of_a_large_batch_do_not_swell_what_every_host_gets_or_sends`
