# What heartbeats cost

On a virtual machine with one core, a lone small message costs 1.5 to 2 ms, both ends together. In a burst of twelve it costs 0.33 ms ([packets](packets.md)). So the price is for waking up, more than for the packet.
And with 1,000 hosts, heartbeats and their answers took about 40% of the coordinator's processor time.

## The count

Messages a second, sent and received, in a calm simulated run with one worker a host and the default deadline. They include the commands and votes of a step every 2.5 s or 6 s, but neither TCP's acknowledgements nor the pings between workers.

| | 64 hosts | 1,000 hosts |
|---|---|---|
| a worker | 11.8 | 4.7 |
| an agent, whether it is a watcher or not | 4.2 | 3.9 |
| a relay | none | 263, and 387 for the busiest |
| the coordinator | 1,024 | 717 |

So the watchers add no message, only a table of 45 kB in each of their answers at 1,000 hosts.

## What we changed

1. **Bursts.** Heartbeats, pings and idle wake-ups fall on multiples of the wall clock (`comm/metronome.py`). A host's agent and worker send together, and a relay or the coordinator hears all its hosts together. No period changed, and clocks that disagree only lose the saving.
2. **One ping for a relay's batch.** The relay passes on each connection's last heartbeat in a list, and the coordinator answers that list once.
3. **Short heartbeats of agents.** Behind a relay, two of three carry only the pulse that the relay needs for roll calls. The coordinator's ping answers them, so a host notices a lost relay as soon as before. A new list of relays can reach it 0.2 deadlines later.

## What each gained

These are processor times on a busy machine, in three alternating runs. We have not measured the gain on real hosts.

| a real relay with 64 connections, receiving only | ms a second |
|---|---|
| heartbeats at random times | 24.7, 23.8, 21.8 |
| within 30 ms, as clocks in a cluster agree | 7.6, 9.8, 7.9 |
| within 2 ms | 3.0, 3.3, 3.7 |

| a real coordinator with 1,000 stand-in workers, s for a step of 4.6 s | on 1,000 hosts | on 125 hosts |
|---|---|---|
| before, at 5ff34c7f | 0.76, 0.97, 0.87 | 0.62, 0.55, 0.59 |
| with 2 and 3 | 0.64, 0.68, 0.67 | 0.45, 0.54, 0.48 |
| with 1 as well | 0.62, 0.58, 0.57 | 0.46, 0.46, 0.49 |

Bursts also let a relay send one batch a period in place of two. The coordinator of 1,000 hosts then handled 315 messages a second, where it had 395.

## What we did not build

| design | why not |
|---|---|
| An agent stays quiet while its worker hears the coordinator | It would save a third of a relay's messages, which are now the cheap ones of a burst. A host would depend on its worker to notice a lost relay. |
| The agent speaks for its workers | That tests neither a worker's own connection nor whether it hears commands. |
| Fewer heartbeats in a small run | Eight a second let the run go on without a frozen worker after 0.44 s. |
| A vote puts the next heartbeat off | It saves one of nine in a step of 4.5 s, and takes the others out of their burst. |
