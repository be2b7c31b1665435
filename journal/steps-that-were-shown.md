# Steps that were shown, and never recorded

**Problem.** A step is shown up to a second before the history has it, and for any time during an outage of the store. After a crash, a resume could give such a step another rate.

**Result.** Two records reach beyond the history (`checkpoint/records/shown_steps.py`). The status says ahead of time how far the run may get before the next one: four steps, and four seconds at the present pace.
And each host notes a step in its own state folder before it shows it. A host that launches takes the highest, refuses other rates, batch sizes or weights of a mixture up to there, and keeps that step in its `Launch`.
If its note proves that its worker was needed until the end, the note replaces the forecast, so a resume on the same machines may change the very next step.

**It deleted** the manual's exception for crashes.

## Options

Only the last was built.

| way | why not |
|---|---|
| Show a step only once the history has it | One write of the store for each step, or a second of delay. And an outage would silence the run. |
| Count all steps that fit between the last record and now | It is the only rule that needs no note. But a run that crashed overnight could not choose its decay for thousands of steps. |
| A fixed margin of 100 steps | Too few for steps of 5 ms, and half of a short run with steps of 10 s. |
| Only the notes | A resume on other machines has none. |
| Only the forecast | It ends with the store's last write. And our audit changes the first step that no worker has applied, as a user may. |
| **Both** | A small write to the page cache for each step, for which only the thread that prints waits. With a new thread for each write that took 280 to 390 µs of processor time, and with one that stays 22 µs. |

## What stays

- [A crash during an outage, and then other machines](bugs/crash-in-an-outage-hides-shown-steps.md).
- Hosts that do not share their notes may be killed in the instant in which one has shown a step and the other has not. If the second launches, it allows a change of that one step.
