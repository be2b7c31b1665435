"""A restarted worker that hangs once while it loads the job is never killed, so a pause never ends.

Promise: a host restarts a worker that died, a worker that hangs in the job's code is killed and restarted, and a paused
run "goes on by itself when enough are there" (docs/failures.md). In the preflight, every call has a timeout.
Trigger: two workers hold two stages. One dies. Its successor hangs, once, in the read of an example with which it
checks the data set as it starts. Any later read would succeed.
What happens: nothing times a worker before its first report. The host counts it as alive, and the run stays `paused`
for ever, with no warning.
What should happen: the host kills it, at the latest after the preflight's timeout (54 s here), and starts another.
"""

import signal
import time

from common import main, pids, send

DEADLINE = 1


def scenario(lab):
    run = lab.run(2, "--stages", 2, "--deadline", DEADLINE)
    victim = pids(run.settled(2))[0]
    send(victim, signal.SIGSTOP)  # So that no other process reads examples when the trap is armed.
    run.expect("paused")
    time.sleep(2)
    trap = lab.arm("example", "sleep")
    send(victim, signal.SIGKILL)
    _, hung = lab.fired(trap)
    if step := run.first("step", after=hung, seconds=115):
        return False, f"training went on {step['time'] - hung:.0f} s after the new worker hung"
    return (
        True,
        f"still paused 115 s after the new worker hung; events since: {[e['event'] for e in run.events if e['time'] > hung]}",
    )


main(scenario)
