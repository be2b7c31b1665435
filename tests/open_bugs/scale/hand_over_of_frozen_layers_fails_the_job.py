"""A host that is told to leave cannot hand frozen layers to an equal host. The run fails, and its steps are not saved.

Promise: "SIGTERM to one host hands over its work", and `--memory` is "what one worker may use" (docs/commands.md).
Status 1 means that the job failed (the same document).
Trigger: fine-tuning. The weights are frozen, and fill most of `--memory`, which follows from a limit on each process.
One host trains, a second with the same limit joins, and the first gets SIGTERM.
What happens: the second builds all of its layers while another copy of all of them arrives, and runs out of memory at
every try. That is put down to the job's builder. Both hosts exit with status 1, and no save is made, although the first
host's worker was alive and held the whole state.
What should happen: the second host trains on from the step that the first had reached. A refusal at the start would do.
"""

import signal
import time

from common import main, need, until

LIMIT = 1000 << 20


def scenario(lab):
    lab.prefix = ["prlimit", f"--data={LIMIT}", "--core=0"]
    lab.flags = ["--set", "layers=60", "--set", "frozen=True", "--deadline", 10, "--save-every", "1000s"]
    lab.start_etcd()
    first = lab.join("first", 1)
    until(lambda: first.status is not None or first.all("step") or first.all("paused"), 60)
    if first.status == 2:
        return False, f"the job was refused: {first.errors.strip()[-200:]}"
    first.settled(1, steps=1, seconds=20)
    second = lab.join("second", 1)
    second.expect("started")
    time.sleep(3)
    reached = first.all("step")[-1]["step"]
    first.process.send_signal(signal.SIGTERM)
    need(lambda: first.status is not None, 70, "the first host to end")
    left = time.time()
    until(lambda: second.status is not None or second.all("step", left), 20)
    if second.status is None and (steps := second.all("step", left)) and steps[0]["step"] > reached:
        return False, f"the second host went on with step {steps[0]['step']}"
    saved = max((event["step"] for event in first.all("saved")), default=0)
    return (
        True,
        f"the hosts' statuses are {first.status} and {second.status}; step {reached} was reached and step {saved} saved",
    )


main(scenario)
