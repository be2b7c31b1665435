# One clock for each worker, and whose word counts

[Two dozen seeds](bugs/seeds-with-late-evictions.md) and four scripts on real hosts had late or false evictions. Each earlier patch had added a field or a wait.
Most of the seeds had since begun to pass, but scripted forms of their causes still failed.

## The rules

| rule | what it replaced |
|---|---|
| A worker's deadline runs from when it last showed that it hears the coordinator and has taken its command. | Two further tests for deafness, with a field each, and a sighting that could be taken back. |
| Every host that uses no relay has current times. Each answer to its heartbeat lists the late workers, and one time for all others. | A notice's usual silence, and hosts that asked for a table. |
| A host's word needs no quorum only where it is first-hand: that its own worker has stopped. | The coordinator's record of which hosts it had heard without a break. |
| No verdict counts against a worker that the coordinator has heard since. | Nothing. |
| A watcher judges only silences that began after its appointment. | Its probation. |

## What we tried and dropped

- **One limit as well as one clock.** Tests that pass today need plain deafness to end after 0.7 deadlines. So that and plain silence (0.8) still end sooner than a mix of symptoms (0.87).
- **Deleting the notices.** Without them, survivors that are a minority need an election and a trial, which is 0.75 deadlines. With their verdicts switched off, 11 older cases and 12 new ones were late, so they stay.
- **Counting a woken worker only after a whole round trip.** A call that holds the GIL twice, with one report in between, would then be evicted. A stamp counts if it is no older than the pings to a late worker are apart.
  Our first limit of 0.11 deadlines failed an existing test. It is now 0.08 in a small run, where those pings are four times as frequent.
- **One deadline for a large run's gathering under any winner.** It failed the test with slow first packets, whose inputs are the same.
- **Letting any host finish an eviction that was nearly due** when it lost the coordinator. That is in time if five hosts die, but false if one stalls and another is cut off, which is far likelier. We did not build this.
- **Our first version** ignored a delayed report altogether, and left a deaf worker's event to the watchers if it fell into their turn. Three older tests showed that.

## What it costs

- Each host that uses no relay gets the watchers' addresses and a time with every answer, and walks through its table once for it.
- The code is about as long as before.
