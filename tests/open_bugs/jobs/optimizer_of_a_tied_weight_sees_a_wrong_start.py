"""An exact job fails on two stages, if its optimizer notes the initial value of a tied weight.

Promise 3: the same bits on any number of workers and stages. In `tied`, "the first gives the initial value".
Trigger: a tied embedding, and an optimizer that copies the weights when it is made, as L2-SP and other fine-tuning
penalties do.
What happens: `reference` is right. On two stages, the last makes its optimizer while the tied weight still has the head
builder's own random value. The two holders then update differently, and the run exits 1 at step 1, blaming the job.
What should happen: the run has the reference's bits, or the job is refused before step 1 (exit 2).
"""

from common import bug, first_difference, gap, load, not_set_up, plain_loop, right, unbroken

JOB, SETTINGS = "job_tied.py", dict(optimizer="anchored", first="embedding")

reference = unbroken("reference", JOB, "reference", **SETTINGS).unless_turned_down()
if gap(reference.losses, plain_loop(load(JOB, **SETTINGS))[0]) > 1e-4:
    not_set_up("the reference differs from the plain loop")
run = unbroken("run", JOB, "run", "--workers", 2, "--stages", 2, **SETTINGS)
if run.status != 0:
    bug(f"the reference equals the plain loop, but two stages exit {run.status}: {run.message}")
if (step := first_difference(run.hashes, reference.hashes)) is not None:
    bug(f"the run differs from the reference from step {step} on")
right("the run has the reference's bits")
