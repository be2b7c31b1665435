"""An error in the coordinator's own code is never counted, so one that recurs makes the run loop for ever.

Promise: "an error in Unbroken's own code" ends the run with status 1 (docs/failures.md). A loss that is not finite
stops it with status 1 too.
Trigger: job_huge_loss.py. At step 5, two micro-batches have finite losses whose sum is not finite.
What happens: `math.fsum` raises OverflowError in the coordinator. Its host puts up another, which has the step computed
again and crashes in the same way, several times a second and with no end. No `failed` or `warning` says so.
What should happen: the run ends with status 1, and a message.
"""

from common import HERE, boss, main, until


def scenario(lab):
    lab.job = HERE / "job_huge_loss.py"
    run = lab.run(2)
    run.expect("step")
    if until(lambda: run.status is not None, 45):
        return run.status not in (0, 1), f"the run ended with status {run.status}"
    bosses = len({boss(layout) for layout in run.all("layout")})
    said = [line for line in run.errors.splitlines() if "Error" in line][-1:]
    return (
        True,
        f"45 s on, the run is at step {run.all('step')[-1]['step']} under its coordinator number {bosses}: {said}",
    )


main(scenario)
