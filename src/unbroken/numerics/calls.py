"""Every call into the user's code goes through here, to be seeded, watched for hangs, and named if it fails."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import torch

from unbroken.device.arithmetic import OlderRun
from unbroken.device.interface import Device, default_device, use_device
from unbroken.device.older_bits import OlderBits
from unbroken.errors import CallRaised, DeviceFailed, UnbrokenError
from unbroken.job import Job, load_job
from unbroken.numerics.digests import keyed, keyed_by_number
from unbroken.numerics.job_file import JobFile
from unbroken.torch_private import check_version


def open_job(file: JobFile, threads: bool = True, older_run: OlderRun | None = None) -> Job:
    """Sets up this process's arithmetic, and loads the job so that its random draws are the same everywhere.

    A process that will fork must pass `threads=False`, since OpenMP's threads do not survive a fork.
    `older_run` is as in `PreflightResult`.
    """
    check_version()
    device = use_device(file.arithmetic)
    torch.set_num_threads(1)
    if older_run:
        device.older_bits.guard(older_run)
    device.older_bits.seeder(device.seed)(0)
    with device.loading_job():
        job = load_job(Path(file.path), file.arguments)
    if older_run:
        device.older_bits.check()
    torch.set_num_threads(file.arithmetic.threads if threads else 1)
    return job


class Calls:
    """Wraps calls into the user's code: `with calls(name, where, *key): ...`."""

    def __init__(self, seed: int, device: Device, announce: Callable[[str], None] | None = None) -> None:
        """`announce` is called with each call's name as the call begins, and with "" as it ends."""
        self.retries_loads = True
        """Whether an example that raises is loaded again here. In a run, the coordinator has it retried elsewhere."""
        self.awaits_data = True
        """Whether a load waits here while the store of the data is away. A worker leaves that to the coordinator."""
        self.seed_generators = device.older_bits.seeder(device.fast_seeder())
        self._seed = seed
        self._announce = announce or (lambda _: None)
        self.older_bits = device.older_bits
        if device.older_bits.is_guarded:
            self._announce = partial(_announce_and_check, self._announce, device.older_bits)

    def __call__(self, name: str, where: str, *key: int | str) -> "_CallScope":
        """`name` and `where` go into messages. `key` seeds the call, so it must not depend on the layout."""
        self._announce(name)
        self.seed_generators(keyed(self._seed, *key))
        return _CallScope(name, where, self._announce)

    @contextmanager
    def noting(self) -> Iterator[list[str]]:
        """Yields a list whose one item is the name of the call that is under way, or ""."""

        def announce(name: str) -> None:
            current[0] = name
            usual(name)

        current, usual = [""], self._announce
        self._announce = announce
        try:
            yield current
        finally:
            self._announce = usual

    def reseed(self, *key: int | str) -> None:
        """Within one call that stands for many, seeds the generators as a call with `key` would."""
        if self.older_bits.is_guarded:
            self.older_bits.check()
        self.seed_generators(keyed(self._seed, *key))

    def for_micro_batches(self, name: str, step: int, *key: int | str) -> "MicroBatchCall":
        """A call that a step makes for each micro-batch. The step and the micro-batch are appended to `key`."""
        return MicroBatchCall(name, step, keyed_by_number(self._seed, *key, step), self.seed_generators, self._announce)


@dataclass(slots=True)
class MicroBatchCall:
    """Has the effect of `Calls.__call__`, with all that does not depend on the micro-batch prepared."""

    name: str
    step: int
    seed_of: Callable[[int], int]
    seed_generators: Callable[[int], None]
    announce: Callable[[str], None]

    def run(self, micro_batch: int, function: Callable[..., Any], arguments: Any, seeded: bool = True) -> Any:
        """Calls `function(*arguments)`. Pass `seeded=False` only if the function runs none of the user's code."""
        self.announce(self.name)
        if seeded:
            self.seed_generators(self.seed_of(micro_batch))
        try:
            return function(*arguments)
        except BaseException as error:
            _blame(error, self.name, self.where(micro_batch))
            raise
        finally:
            self.announce("")

    def begin(self, micro_batch: int) -> None:
        """For a call that is made within another's `run`, which will announce its end."""
        self.announce(self.name)
        self.seed_generators(self.seed_of(micro_batch))

    def where(self, micro_batch: int) -> str:
        return f"at step {self.step}, on micro-batch {micro_batch}"


@dataclass(slots=True)
class _CallScope:
    """The context manager of one call. `contextmanager` costs several times as much, and a step makes hundreds."""

    name: str
    where: str
    announce: Callable[[str], None]

    def __enter__(self) -> None:
        pass

    def __exit__(self, kind: object, error: BaseException | None, traceback: object) -> None:
        self.announce("")
        if error is not None:
            _blame(error, self.name, self.where)


def _announce_and_check(announce: Callable[[str], None], older_bits: OlderBits, name: str) -> None:
    announce(name)
    if not name:
        older_bits.check()


def _blame(error: BaseException, name: str, where: str) -> None:
    """Raises another error in the place of one that the user's code or the device has caused."""
    if isinstance(error, Exception | SystemExit) and not isinstance(error, UnbrokenError | MemoryError | DeviceFailed):
        default_device().raise_if_at_fault(error)
        raise CallRaised(name, where, error) from None
