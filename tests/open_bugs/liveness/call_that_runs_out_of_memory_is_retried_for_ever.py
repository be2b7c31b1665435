"""A call that gets every worker killed with SIGKILL, as one that runs out of memory does, is tried for ever.

Promise: "A call that overruns or crashes on one worker after another ends the run with status 1, and the message names
the call" (docs/failures.md).
Trigger: from some step on, each worker that runs one layer is killed in it with SIGKILL, which is what the kernel does
to a call that exceeds the machine's memory.
What happens: a death by SIGKILL never counts against a call, however often it recurs in the same call at the same step.
The run restores, loses its workers and restores again, with no end and no warning.
What should happen: after some number of such deaths with no progress, the run fails and names the call.
"""

from common import main, until


def scenario(lab):
    run = lab.run(2, "--max-stages", 1, "--save-every", 5, "--deadline", 2)
    run.settled(2, steps=12)
    trap = lab.arm("layer-2", "kill", again=True)
    _, began = lab.fired(trap)
    if until(lambda: run.status is not None, 120):
        return run.status != 1, f"the run ended with status {run.status} after {len(lab.firings(trap))} deaths"
    steps, warnings = len(run.all("step", began + 1)), len(run.all("warning", began))
    return (
        True,
        f"after 120 s and {len(lab.firings(trap))} deaths in one call, the run goes on: {steps} steps, {warnings} warnings",
    )


main(scenario)
