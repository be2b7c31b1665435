"""One bad host with several workers ends the whole run with status 1, and blames the job.

Promise: the run "keeps training correctly as machines die, stall and rejoin" (README.md). A worker that "hangs in your
code" is evicted, and only "a call that overruns or crashes on one worker after another" is the job's fault
(docs/failures.md). Errors that recur on one host get that host evicted.
Trigger: two hosts with two workers each train four replicas. Steps take a few seconds. On one host, every forward pass
hangs from some moment on, as with a wedged device or driver. The other host is healthy, and holds the model twice.
What happens: the bad host's workers are evicted, killed and restarted, rejoin, and hang again. Strikes are counted by
worker slot and not by host, so the third round within three steps counts as "one worker after another". Every host
exits 1 with "The job failed ... Raise --call-timeout", although the healthy host completed every one of those steps.
What should happen: the healthy host trains on.
"""

import time

from common import main, until

DEADLINE = 2


def scenario(lab):
    lab.flags = ["--max-stages", 1, "--deadline", DEADLINE, "--set", "batches=32", "--set", "pace=0.1"]
    lab.start_etcd()
    good = lab.join("good", 2)
    good.expect("started")
    lab.join("bad", 2)
    good.settled(4, steps=1)
    _, hung = lab.fired(lab.arm("forward", "sleep", host="bad", again=True))
    until(lambda: good.status is not None, 80)
    steps = len(good.all("step", hung))
    if failures := good.all("failed"):
        when = failures[0]["time"] - hung
        return (
            True,
            f"{when:.0f} s and {steps} steps later the healthy host exited {good.status}: {failures[0]['message'][:110]}",
        )
    alive = good.status is None and good.all("step", time.time() - 30)
    return not alive, f"the healthy host made {steps} steps in 80 s, and has exit status {good.status}"


main(scenario)
