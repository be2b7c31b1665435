"""What makes two processes the same job, with the same data and arithmetic, and how to say what differs."""

from collections.abc import Iterator, Mapping
from typing import TypeVar

import msgspec

from unbroken.exact.arithmetic import Arithmetic, JobFile
from unbroken.exact.facts import CallTimes, Facts
from unbroken.exact.order import DataOrder, HeldOut

K = TypeVar("K")
V = TypeVar("V")

FORMAT = 1
"""Raised by any change of ours that alters the bits, so that an older run is refused and never mixed in."""


class JobIdentity(msgspec.Struct, frozen=True):
    """What must be the same on every host, whatever its processor."""

    format: int
    arithmetic: Arithmetic
    order: DataOrder
    settings: dict[str, str]
    """In words: the clipping norm, the ties, and each layer's weights and optimizer."""
    rates: dict[int, float]
    """Samples of `learning_rate`, or of the sum of the rates that `lr_scheduler` gives."""
    held_out: HeldOut | None = None


class BitsIdentity(msgspec.Struct, frozen=True):
    """Hashes of what this machine computed."""

    library: str
    processor: str
    kernels: dict[str, str]
    examples: dict[int, str]
    """Of as many examples as could be loaded in a moment. Held-out example i has the key -1 - i."""
    layers: dict[str, str]
    """Of each layer's initial weights, outputs, gradients and update."""


class Survey(msgspec.Struct, frozen=True):
    """All that is learnt about a job before step 1."""

    facts: Facts
    job: JobIdentity
    bits: BitsIdentity
    sources: dict[str, str]
    """Hashes of the job file and of the neighbours that it imported."""
    code: frozenset[tuple[str, int]] = frozenset()
    """The pages of the libraries that the layers ran. See host/code.py."""
    file: JobFile | None = None
    compiler: bool = False
    """Whether the job imports PyTorch's compiler."""
    call_times: dict[str, CallTimes] = {}
    """By the calls' names. Workers derive their call timeouts from these."""


def job_differences(run: JobIdentity, ours: JobIdentity) -> Iterator[str]:
    if run.format != ours.format:
        yield "it was started by a version of Unbroken whose arithmetic differs; go on with that version"
    flags = {"mode": "--arithmetic", "threads": "--threads", "size": "the length of the data set"}
    for theirs, mine in ((run.arithmetic, ours.arithmetic), (run.order, ours.order)):
        for name, was, now in _unequal(msgspec.structs.asdict(theirs), msgspec.structs.asdict(mine)):
            yield f"{flags.get(name, name)} is {was} in the run and {now} here"
    for name, was, now in _unequal(run.settings, ours.settings):
        yield f"{name} is {was} in the run and {now} here"
    if run.held_out != ours.held_out:
        yield f"the evaluation is of {run.held_out or 'nothing'} in the run and of {ours.held_out or 'nothing'} here"
    for step, was, now in _unequal(run.rates, ours.rates)[:1]:
        scheduled = any("lr_scheduler" in name for name in ours.settings)
        rate = f"the sum of lr_scheduler's rates at step {step}" if scheduled else f"learning_rate({step})"
        yield f"{rate} is {was} in the run and {now} here (a schedule must not depend on steps)"


def bits_differences(run: BitsIdentity, ours: BitsIdentity) -> Iterator[str]:
    if run.library != ours.library:
        yield f"the arithmetic differs: the run uses {run.library}, and this is {ours.library}"
    elif kernels := _unequal(run.kernels, ours.kernels):
        yield (
            f"the arithmetic differs: {', '.join(name for name, _, _ in kernels)} give other bits on this "
            f"{ours.processor} than on the run's {run.processor}. Use hosts like the run's, or start a "
            "new run with --arithmetic portable"
        )
    elif examples := _unequal(run.examples, ours.examples):
        yield "{1} differs, first in example {0}".format(*sampled(examples[0][0]))
    elif layers := _unequal(run.layers, ours.layers):
        yield f"{layers[0][0]} computes something else: its code or arguments, the loss or the optimizer differ"


def sampled(key: int) -> tuple[int, str]:
    """The index and the set that a key of `BitsIdentity.examples` stands for."""
    return (key, "the data set") if key >= 0 else (-1 - key, "the held-out set")


def _unequal(run: Mapping[K, V], ours: Mapping[K, V]) -> list[tuple[K, V, V]]:
    return [(key, value, ours[key]) for key, value in run.items() if key in ours and ours[key] != value]
