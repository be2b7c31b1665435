"""One write of the coordinator that never returns stops all saves for good, though another host could take over.

Promise: if the coordinator's host "gets no answer from" the store "and others can" write, it steps down after a
deadline (docs/failures.md).
Trigger: two hosts train and save every 10 steps. One request of the coordinator hangs, once: the write of a manifest.
The store answers all others.
What happens: the coordinator has one thread for the store, and its watchdog is content with answers to small reads. No
save, history or status is ever written again. The run computes its last step and never finishes.
What should happen: the request is given up, or the coordinator steps down, and the run finishes.
"""

import os

from common import main, need, until

DEADLINE, STEPS = 2, 150
HOOK = """
import os, sys, time

def hang(event, arguments):
    if event in ("os.link", "os.rename") and str(arguments[1]).endswith("manifest.json"):
        try:
            os.rmdir(os.path.join(os.environ["TRAPS"], "hang-once"))
        except (KeyError, FileNotFoundError):
            return
        time.sleep(3600)

sys.addaudithook(hang)
"""


def scenario(lab):
    (lab.folder / "sitecustomize.py").write_text(HOOK)
    os.environ["PYTHONPATH"] = os.pathsep.join(filter(None, [str(lab.folder), os.environ.get("PYTHONPATH")]))
    lab.flags = ["--stages", 2, "--deadline", DEADLINE, "--save-every", 10, "--set", f"steps={STEPS}"]
    lab.start_etcd()
    a, _ = lab.join("a", 1), lab.join("b", 1)
    a.expect("saved")
    (armed := lab.traps / "hang-once").mkdir()
    need(lambda: not armed.exists(), 20, "the write of a manifest")
    a.expect("step", when=lambda event: event["step"] == STEPS)
    if until(lambda: a.status is not None, 30 * DEADLINE):
        return a.status != 0, f"the run ended with status {a.status}"
    saved = a.all("saved")[-1]["step"]
    return (
        True,
        f"30 deadlines after step {STEPS} of {STEPS} the run has not finished, and its last save is of step {saved}",
    )


main(scenario)
