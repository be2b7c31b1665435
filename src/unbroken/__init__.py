"""Pipeline- and data-parallel PyTorch training that survives failures with bit-identical results. See `Job`."""

from unbroken import data
from unbroken.job import Job
from unbroken.step_number import at_step, current_step

__all__ = ["Job", "at_step", "current_step", "data"]
__version__ = "0.3.0"
