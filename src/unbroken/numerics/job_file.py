"""Names a job, so that any process can load it. The command line imports this module without importing PyTorch."""

import msgspec

from unbroken.device.arithmetic import Arithmetic


class JobFile(msgspec.Struct, frozen=True):
    """All that a process needs to compute the same bits as every other process of the run."""

    path: str
    arguments: tuple[str, ...]
    """Each as `--set` takes it: NAME=VALUE."""
    arithmetic: Arithmetic
