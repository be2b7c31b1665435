"""Pipeline- and data-parallel PyTorch training that survives faults with every bit intact."""

from unbroken.job import Job

__all__ = ["Job"]
