"""A frozen worker is evicted after the deadline if the coordinator freezes late in its silence.

Promise: "A stalled or cut-off worker is evicted within the deadline" (README.md, promise 4). docs/failures.md admits
that "the election can put this off beyond --deadline".
Trigger: at the default deadline of 5 s, one of four replicas is frozen. 3.7 s later the coordinator is frozen too.
What happens: the next coordinator is elected after 1.5 s, and then gives the worker 0.7 s more, although it is known
to have been silent for longer than the deadline.
What should happen: `evicted` comes within 5 s of the freeze.
"""

import signal
import time

from common import boss, main, need, send, sleep_until

DEADLINE, SLACK = 5, 0.25


def scenario(lab):
    run = lab.run(4, "--max-stages", 1, "--deadline", DEADLINE)
    layout = run.settled(4, steps=10)
    victim = layout["workers"][0]
    send(victim["pid"], signal.SIGSTOP)
    frozen = time.time()
    need(lambda: len(run.all("layout")[-1]["workers"]) == 3, 3, "the run to go round the worker")
    sleep_until(frozen + 3.7)
    send(boss(layout), signal.SIGSTOP)
    event = run.first("evicted", frozen, 30, lambda event: event["worker"] == victim["id"])
    if not event:
        return True, "the frozen worker was not evicted in 30 s"
    return event[
        "time"
    ] - frozen > DEADLINE + SLACK, f"evicted after {event['time'] - frozen:.2f} s, with a deadline of {DEADLINE} s"


main(scenario)
