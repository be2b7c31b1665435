"""Pipeline- and data-parallel PyTorch training that survives failures with bit-identical results. See `Job`."""

from unbroken import data
from unbroken.job import Job

__all__ = ["Job", "data"]
__version__ = "0.3.0"
