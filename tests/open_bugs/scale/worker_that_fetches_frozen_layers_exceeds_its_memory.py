"""A worker that gets frozen layers from its peers needs twice their size, so under a real limit it can never rejoin.

Promise: `--memory` is "what one worker may use" (docs/commands.md), and it defaults to 85% of a limit on each process
(docs/cluster.md). A crashed worker is restarted and catches up (docs/failures.md).
Trigger: fine-tuning. The weights are frozen, and fill most of `--memory`. Each process has a limit on its data segment,
and no flag names the memory. One worker of two replicas is killed.
What happens: its successor builds all of its layers, while a second copy of all of them arrives. It runs out of memory,
and so does each of its successors.
What should happen: the successor rejoins within the memory that the first worker trained in. A refusal before step 1,
or a layout that leaves room for the load, would do too.
"""

import signal
import time

from common import main, pids, send, until

LIMIT = 1000 << 20


def scenario(lab):
    lab.prefix = ["prlimit", f"--data={LIMIT}", "--core=0"]
    run = lab.run(2, "--set", "layers=60", "--set", "frozen=True", "--deadline", 10)
    until(lambda: run.status is not None or run.all("step") or run.all("paused"), 70)
    if run.status == 2:
        return False, f"the job was refused: {run.errors.strip()[-200:]}"
    layout, killed = run.settled(2), time.time()
    send(pids(layout)[0], signal.SIGKILL)

    def rejoined():
        whole = [event for event in run.all("layout", killed) if len(event["workers"]) == 2]
        return whole and run.all("step", whole[0]["time"])

    until(lambda: rejoined() or run.status is not None or len(run.all("evicted", killed)) > 4, 60)
    deaths = len(run.all("evicted", killed)) - 1
    if rejoined() and not deaths:
        return False, "the restarted worker rejoined at its first try"
    ending = f"the run ended with status {run.status}" if run.status is not None else "the run goes on"
    return (
        True,
        f"{deaths} more workers were lost after one kill, {'one' if rejoined() else 'none'} rejoined, and {ending}",
    )


main(scenario)
