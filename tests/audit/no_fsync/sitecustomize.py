"""On PYTHONPATH, this turns fsync into nothing, to show that the power-loss test can fail."""

import os

os.fsync = os.fdatasync = lambda descriptor: None
