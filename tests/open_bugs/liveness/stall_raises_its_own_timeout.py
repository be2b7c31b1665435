"""A hang for which a worker was evicted counts as a measured time, so its next hang holds the run for many deadlines.

Promise: a worker that hangs in the job's code "is evicted within the call's timeout, which for quick calls is
--deadline" (docs/failures.md, and README.md, promise 4).
Trigger: the read of an example usually takes microseconds. On one of three replicas it stalls for 1.7 deadlines, as on
a flaky mount. The worker is evicted as stuck, and returns. Later the read stalls for good.
What happens: the first stall becomes "the longest that this call has taken", and the timeout three times that. The
whole run now waits five deadlines for the second. Each stall that ends within two timeouts can multiply the timeout by
almost six again, and it never falls.
What should happen: a call that overran its timeout is no measurement, and the second eviction is as quick as the first.
"""

import time

from common import main

DEADLINE, SLACK = 3, 0.5


def scenario(lab):
    run = lab.run(3, "--max-stages", 1, "--deadline", DEADLINE, "--set", "batches=6")
    victim = run.settled(3, steps=10)["workers"][0]
    _, first = lab.fired(lab.arm("example", "sleep", 1.7 * DEADLINE, pid=victim["pid"]))
    once = run.expect("evicted", first, 2 * DEADLINE)["time"] - first
    run.settled(3, after=time.time(), steps=10)
    _, second = lab.fired(lab.arm("example", "sleep", pid=victim["pid"]), 60)
    event = run.first("evicted", second, 60)
    if not event:
        return True, "the second hang was not noticed in 60 s"
    twice = event["time"] - second
    return (
        twice > DEADLINE + SLACK,
        f"with a deadline of {DEADLINE} s, the first hang was evicted after {once:.1f} s and the second after {twice:.1f} s",
    )


main(scenario)
