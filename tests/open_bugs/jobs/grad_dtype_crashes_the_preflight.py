"""A parameter with a `grad_dtype` of its own crashes the preflight, which blames the layer or the memory.

Promise: a job means what the plain loop means, or is refused with the layer's name and the reason.
Trigger: bfloat16 weights with grad_dtype=torch.float32.
What happens: the summed gradient is made in the parameter's type, and assigning it raises in Unbroken's own code. The
command exits 1 with a traceback and "layer 0 crashed its process, or ran out of memory".
What should happen: the job trains as the plain loop does, or is refused (exit 2).
"""

from common import bug, gap, load, plain_loop, right, unbroken

JOB = "job_float32_gradients.py"

plain, outcome = plain_loop(load(JOB))[0], unbroken("reference", JOB, "reference")
if outcome.status == 1:
    bug(f"the plain loop trains, but reference exits 1: {outcome.message[-90:]}")
if (worst := gap(outcome.unless_turned_down().losses, plain)) > 2e-2:
    bug(f"the losses are up to {worst:.0%} from the plain loop's")
right("the job trains")
