# The goodput that we show

**The problem.** An independent audit froze the coordinator five times, which cost about 9 s. The page showed 0.17 s of faults, and a goodput of 98.8% for 82%.
Time was booked by the order of the events, and a new coordinator reports the pending step before its layout. The same audit found a pause that became "not running" after a resume,
an interrupted evaluation that was all booked as a fault, and figures that stood still while steps were computed again.

**The result.** Each step ends a gap. An undisturbed gap is all work. Of any other, the work is the median of the last five undisturbed gaps, and the rest is lost.
Steps with an evaluation have a median of their own. `observe/totals.py` has that rule, and the page, `/metrics` and the trackers use it.

| how to know that a gap was disturbed | outcome |
|---|---|
| By the events within it | What we had. It misses a step that precedes its layout, and a stall that ends before any eviction. |
| By its length, against the median | Not built. It would book a slow step of the job's own as a fault, such as one that updates a preconditioner. |
| Also by the events just after it | Not built. It still misses a stall without an event, and a Prometheus counter would have to fall. |
| The coordinator says so in the step's record, as `held_up` | Chosen. It knows when a member has missed heartbeats, when it was frozen itself, and when it is new. A false alarm costs only that step's excess over the median. |

With four freezes of the coordinator, a plain sum of the long gaps gave 7.2 s, and the page 7.1 s. Histories that were written earlier have no `held_up`, and keep that error.

- **A pause has no event for its end** if the run is stopped or killed. So the next start records the time of the last status, as `down_since`.
- **`/metrics` has a pause as it goes on,** up to the time of the status that shows it. Other open gaps are only on the page and in `goodput_ratio`, since the next step may still claim part of them.
- **A host that stops does not stop the run.** The ledger's last checkpoint says that it was made for a stop, from which the page concluded "stopped". It now does so only once the status has been silent for 4 s.

`unbroken status` shows no goodput, since that takes the whole history.
