"""Pipeline- and data-parallel PyTorch training that survives failures with bit-identical results. See `Job`."""

from unbroken import data
from unbroken.accumulating import accumulate
from unbroken.job import Job
from unbroken.step_number import at_step, current_step

__all__ = ["Job", "accumulate", "at_step", "current_step", "data"]
__version__ = "0.4.0"
