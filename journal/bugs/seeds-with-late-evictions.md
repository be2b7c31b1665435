# If several faults overlap, an eviction can be late, missing or false

Severity: broken promise. Status: fixed.

**How it showed.** These seeds of `make simulate` failed its checks of evictions. In none had a bit gone wrong or a checkpoint been lost.
A seed draws other faults after any change of timing, so each cause has a scripted test whose docstring names its seeds.

| seeds | cause | fix |
|---|---|---|
| 7622, 9423, 25890, 58084 | Silence and an untaken command had a clock each. [The first fix](deaf-worker-gets-a-new-deadline.md) missed a second stall. | [One clock](../one-clock.md). |
| 41649, 42999, 6000002784 | A ping that had waited through a stall restarted the clock, and a later report could take that back. | Such a ping counts for nothing, and a fresh one counts for good. |
| 6000000230, 6000000342 | With relays, the coordinator and all watchers were lost, and only they had current times. | Every host that uses no relay has them. |
| 37907, 52926 | A worker that asked to leave was dropped from the table, or dismissed unheard. | It stays until it has left. |
| 59981, 8000002292 | [Another side's verdict was taken](verdict-counts-against-a-worker-that-is-heard.md). | There. |
| 57517, 80344, 89272 | [A host did not know a watcher](watcher-that-a-host-never-knew.md). | There. |
| 34713 | [Notices went by old times](notices-evict-training-workers.md). | There. |
| 21610, 26634, 39296 | [A winner that nobody had found asked the store](unfound-winner-evicts-everybody.md). | There. |
| 12747 | [A later loss restarted a wait](later-loss-restarts-the-wait-for-a-rival.md). | There. |
| 36318 | [A doubt outlived its hosts](doubt-outlives-its-hosts.md). | There. |
| 8377, 44016, 63673 | The check was wrong. In the last, the worker was in touch for 0.05 s between a cut and a freeze. | [Changed tests](../changed-tests.md). |
| 26924 | A successor that misses most workers must again rule out its own cut. | None: the event is [late or false](late-or-false-evictions.md). |

Seeds 6000002030 and 6000002898 stopped all hosts during a worker's silence. They no longer draw those faults, and were not traced again. They look like a worker that is [lost with all who knew of it](worker-is-lost-with-all-who-knew-of-it.md).

Seed 2215 has [an entry of its own](eviction-just-after-the-deadline.md).

**Test.** `tests/simulation/test_clocks.py` and `tests/simulation/test_authority.py`.
