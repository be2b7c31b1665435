"""Finds the variables of the environment that a job reads, and hashes those that a run pins."""

import os
import re
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from typing import Any

import torch

from unbroken.data.modules import calling_modules
from unbroken.numerics.digests import digest
from unbroken.own_modules import is_own_module

PATH_OR_URL = re.compile(r"(\.{0,2}|~)/|\w+://")
_OF_A_HOST_OR_LAUNCH = re.compile(
    r"(UNBROKEN|SLURMD?|PBS|LSB|OMPI|PMIX?|MASTER|TORCHELASTIC|KUBERNETES|WANDB|AWS)_\w+"
    r"|((LOCAL|NODE|GROUP|GLOBAL|ROLE)_)?(RANK|WORLD_SIZE)|COLUMNS|LINES|TERM|TZ|LANG|LANGUAGE|LC_\w+"
    r"|USER|USERNAME|LOGNAME|CUDA_VISIBLE_DEVICES"
    r"|(\w+_)?((HOST|NODE|MACHINE|POD)(_?(NAME|ID|IP))?|ADDR|ADDRESS|PORT|RESTART_COUNT|COMPLETION_INDEX)"
    r"|(\w+_)?(JOB|RUN|LAUNCH|TASK|ATTEMPT|INSTANCE|INVOCATION|CONTAINER|WORKER)_?(ID|UUID)|(\w+_)?(JOB|RUN)_NAME"
    r"|(\w+_)?((API|ACCESS|SECRET)_KEY|(HF|HUB|API|AUTH|ACCESS)_TOKEN|SECRET|PASSWORD)"
)
_DIGITS = 8
"""A value may be a secret all the same, so the store gets only a short hash."""


@contextmanager
def noting_variables() -> Iterator[dict[str, bool]]:
    """Gives the names that are looked up, whether they are set or not, and for each whether the job's own code did."""

    def look_up(variables: Any, key: Any) -> Any:
        if not torch.compiler.is_dynamo_compiling() and isinstance(key, str | bytes):
            name = os.fsdecode(key)
            read[name] = read.get(name, False) or is_own_module(next(calling_modules(), None))
        return usual(variables, key)

    kind: Any = type(os.environ)
    read, usual = dict[str, bool](), kind.__getitem__
    kind.__getitem__ = look_up
    try:
        yield read
    finally:
        kind.__getitem__ = usual


def values_of_variables() -> set[str]:
    """Those that a run would pin, each whole and split at its commas."""
    values = [os.environ[name] for name, hashed in hash_variables(os.environ, os.environ).items() if hashed]
    return {*values, *",".join(values).split(",")}


def hash_variables(names: Iterable[str], environment: Mapping[str, str]) -> dict[str, str]:
    """The hash is empty for one that is not set. So it is for a path, since a file counts by its contents."""
    hashes = {}
    for name in sorted(name for name in names if name.isprintable() and not _OF_A_HOST_OR_LAUNCH.fullmatch(name)):
        counts = name in environment and not PATH_OR_URL.match(environment[name])
        hashes[name] = digest(os.fsencode(environment[name]))[:_DIGITS] if counts else ""
    return hashes
