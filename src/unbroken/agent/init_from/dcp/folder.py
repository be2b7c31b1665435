"""What can be known about a folder of torch.distributed.checkpoint without PyTorch."""

import os
import re
from pathlib import Path

from unbroken.agent.init_from.parent import refusal
from unbroken.checkpoint.origin import Origin
from unbroken.comm.settings import InitFrom
from unbroken.numerics.digests import digest

METADATA = ".metadata"
_TORCHTITAN_S_NAME = re.compile(r"step-(\d+)")


def is_dcp(flag: InitFrom) -> bool:
    return os.path.isfile(Path(flag.directory, METADATA))


def read_metadata(flag: InitFrom) -> bytes:
    try:
        return Path(flag.directory, METADATA).read_bytes()
    except OSError as error:
        raise refusal(flag, f"cannot read {METADATA}: {error.strerror}.") from None


def id_of(metadata: bytes) -> str:
    """It stands for the parent's id. Each save writes a random id into its metadata."""
    return f"dcp-{digest(metadata)[:16]}"


def is_origin(flag: InitFrom, origin: Origin) -> bool:
    """Whether the run began from this very folder, which may since have got another save with another id."""
    return is_dcp(flag) and Path(flag.directory).resolve() == Path(origin.directory).resolve()


def step_of(flag: InitFrom) -> int:
    """How many updates the checkpoint has had. 0 if nobody has said, and only the weights are taken."""
    named = _TORCHTITAN_S_NAME.fullmatch(Path(flag.directory).name)
    step = flag.step if flag.step is not None else int(named[1]) if named else 0
    if not (step or flag.weights_only):
        raise refusal(
            flag,
            "say how many updates that checkpoint has had, as in "
            f"`--init-from {flag.directory}@1000`. To take only its weights and begin at step 0, add --weights-only.",
        )
    return step
