"""One write of one shard that never returns stops all saves, and the run never finishes.

Promise: "Nobody waits for the dead" (README.md, promise 4). If a worker "gets no answer from" the store, "after a
deadline its replicas write its shards" (docs/failures.md). docs/checkpoints.md admits that "a write that takes long is not
given up, as long as the store answers small reads from that host".
Trigger: three replicas save every 10 steps. One request of one worker hangs, once. All others are answered.
What happens: that save is never given up, so no other begins. The run computes its last step, and then waits for
ever, with a warning every six deadlines. Everything since the last save is lost when somebody kills it.
What should happen: the shard is written again, by a replica or by another thread, and the run finishes.
"""

from common import main, until

DEADLINE, STEPS = 2, 100


def scenario(lab):
    run = lab.run(3, "--max-stages", 1, "--deadline", DEADLINE, "--save-every", 10, "--set", f"steps={STEPS}")
    run.expect("saved")
    _, hung = lab.fired(lab.arm("shard-write", "sleep"))
    run.expect("step", when=lambda event: event["step"] == STEPS)
    if until(lambda: run.status is not None, 60):
        return run.status != 0, f"the run ended with status {run.status}"
    saved = run.all("saved")[-1]["step"]
    return (
        True,
        f"30 deadlines after step {STEPS} of {STEPS} the run has not finished, and its last save is of step {saved}",
    )


main(scenario)
