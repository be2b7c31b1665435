"""After a coordinator's crash, a healthy worker is evicted for less than a second of silence.

Promise: a quiet worker "is evicted only if it stays silent", and a call that holds the GIL is safe up to "half the
deadline" (docs/failures.md).
Trigger: --deadline 10. One of three replicas is in a call that holds the GIL for 3 s, which alone evicts nobody (run
this with the argument `control`). The coordinator is killed as that call begins.
What happens: after a crash the successor gives absent workers no time of their own. It evicts the worker as soon as it
has stopped gathering, 0.7 s after the others came, with "it did not report to the new coordinator".
What should happen: the run goes round the worker, and evicts it only if it stays silent.
"""

import signal
import sys
import time

from common import boss, main, pids, send

DEADLINE, CALL = 10, 3


def scenario(lab):
    run = lab.run(3, "--max-stages", 1, "--deadline", DEADLINE)
    layout = run.settled(3, steps=10)
    _, began = lab.fired(lab.arm("forward", "hold the GIL", CALL, pid=pids(layout)[0]))
    if sys.argv[1:] != ["control"]:
        send(boss(layout), signal.SIGKILL)
    time.sleep(DEADLINE)
    run.expect("step", after=time.time())
    if events := run.all("evicted"):
        return (
            True,
            f"evicted {events[0]['time'] - began:.2f} s into a call of {CALL} s, with a deadline of {DEADLINE} s: {events[0]['reason']}",
        )
    return False, "nobody was evicted"


main(scenario)
