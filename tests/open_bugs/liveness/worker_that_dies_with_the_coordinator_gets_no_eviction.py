"""Workers that die together with the coordinator are never reported as evicted, though their host has seen them die.

Promise: `evicted` is reported "for a crash too" (docs/failures.md). docs/failures.md admits this case
under "What is not noticed".
Trigger: under `unbroken run`, both workers and the coordinator are killed at once, as by the kernel's OOM killer.
What happens: a new coordinator learns of the last layout only from workers, and the restarted ones know none. The run
says `restored`, with no word of why.
What should happen: each dead worker gets an `evicted` within the deadline.
"""

import signal
import time

from common import boss, main, pids, send

DEADLINE = 5


def scenario(lab):
    run = lab.run(2, "--stages", 2, "--save-every", 5, "--deadline", DEADLINE)
    layout = run.settled(2, steps=12)
    for number in (signal.SIGSTOP, signal.SIGKILL):
        for pid in (boss(layout), *pids(layout)):
            send(pid, number)
    died = time.time()
    run.settled(2, after=died)
    time.sleep(2 * DEADLINE)
    reported = {event["worker"] for event in run.all("evicted") if event["time"] < died + DEADLINE}
    count = len(reported & {worker["id"] for worker in layout["workers"]})
    return count < 2, f"{count} of 2 dead workers were reported as evicted in time"


main(scenario)
