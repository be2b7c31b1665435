"""If a layer's cost changes after the first steps, the run blames its workers, and never settles on a layout.

Promise: only a worker that is slow gets less work, or none (docs/failures.md). journal/one-machine.md has runs that
changed layout 13 times in 26 steps with no fault, and no known cause.
Trigger: six equal workers hold three stages, with no fault. From step 20 on, one layer takes six times as long on
whichever worker runs it, as when a router's load shifts or sequences get longer.
What happens: layers are timed only in a coordinator's first steps. Later, the pool that holds the layer is taken to
consist of slow workers. The planner trades them for fast ones, which then seem slow in their turn, and so on for ever.
What should happen: after a few changes, the layout stays, with all six workers in it.
"""

import time

from common import main

WINDOW = 80


def scenario(lab):
    run = lab.run(6, "--stages", 3, "--max-stages", 3, "--set", "layers=6", "--set", "batches=8")
    run.expect("step", when=lambda event: event["step"] >= 20)
    lab.arm("layer-2", "sleep", 0.05, again=True)
    changed = time.time()
    time.sleep(20 + WINDOW)
    sizes, steps = (
        [len(layout["workers"]) for layout in run.all("layout", changed + 20)],
        len(run.all("step", changed + 20)),
    )
    return len(sizes) > 5, f"from 20 s after the change on, {steps} steps had {len(sizes)} new layouts"


main(scenario)
