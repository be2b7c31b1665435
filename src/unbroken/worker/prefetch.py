"""Has another process load this worker's micro-batches ahead of their passes, once loading has proved to be slow.

A thread would not do, since loads and layers draw from the same global generators. The loader (agent/loader.py) is only
a cache: whatever it fails to load, the worker loads itself, and so meets any error in the usual way.
"""

import math
import os
import statistics
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from typing import Any, NamedTuple

from unbroken.comm.settings import Settings
from unbroken.data.helper_process import Channel, start_helper
from unbroken.data.watch import DataWatch
from unbroken.events import Pins
from unbroken.numerics.batches import Batch
from unbroken.numerics.model import Model
from unbroken.numerics.names import DATA_SET
from unbroken.preflight.fingerprint import PreflightResult
from unbroken.worker.batch_codec import decode_batch
from unbroken.worker.pipeline import StageRuntime

Scope = Callable[[], AbstractContextManager[Any]]
Key = tuple[int, int]
"""A step, and one of its micro-batches."""

IMPORTED, READY = "imported", "ready"
"""The loader's first two messages. It is sent the job between them."""
BUFFER_BYTES = 64 << 20
"""Of batches that wait in the loader, and again of those that the worker keeps for a second pass."""
_LEAST_LOADS, _LEAST_SECONDS, _LEAST_SHARE = 8, 0.002, 0.05
"""A loader starts once it could have saved so many seconds of the median load, and this share of the time."""
_PAUSE_SECONDS = 1.0
"""Between two measurements, so that short steps do not pay for them."""


class Plan(NamedTuple):
    """Replaces the previous one. The loader sends each key once, for as long as consecutive plans have it."""

    keys: list[Key]
    pins: Pins
    """Those that the run has added since the previous plan."""


class Loaded(NamedTuple):
    key: Key
    batch: bytes
    """From `encode_batch`. Empty if the load has failed."""
    pins: Pins


class Prefetcher:
    def __init__(self, model: Model, data: DataWatch, preflight: PreflightResult, settings: Settings) -> None:
        """Takes over the model's loads."""
        self._model, self._data, self._preflight, self._settings = model, data, preflight, settings
        self._loader: Channel | None = None
        self._may_start, self._is_ready = not preflight.older_run, False
        self._has_spare_core = len(os.sched_getaffinity(0)) > settings.workers * settings.job.arithmetic.threads
        self._loads, self._hashings = list[float](), list[float]()
        """The seconds that a loader would have saved of each, in the current measurement."""
        self._is_measuring, self._measured_since = False, -math.inf
        self._planned, self._awaited = list[Key](), set[Key]()
        self._received: dict[Key, Loaded] = {}
        self._new_pins: Pins = {}
        self._call = DATA_SET
        """The call into the job that the loader is in."""
        self._may_have_left_values, self._repeats_the_loader = True, False
        """An own load may leave a value for the loss. One that the loader has made too is known to leave none."""
        model.loading, model.loaded_ahead = self._timed(self._own_load, self._loads), self._take
        data.each_block = self._timed(data.each_block, self._hashings)

    def before_step(self, stage: StageRuntime, step: int, is_disputed: bool) -> None:
        """Has the loader go on to the next step. A dispute needs new loads, and ends the loader for good."""
        if is_disputed:
            self._stop()
        with self._unless_the_loader_dies():
            if self._is_measuring and len(self._loads) >= _LEAST_LOADS:
                self._start_if_it_pays(stage.spare_memory)
            elif (
                self._may_start and not self._is_measuring and time.monotonic() > self._measured_since + _PAUSE_SECONDS
            ):
                self._is_measuring, self._measured_since = True, time.monotonic()
            if self._loader and not self._is_ready and self._loader.poll():
                self._is_ready = self._loader.receive(str) == READY
                if not self._is_ready:
                    self._loader.send((self._preflight, self._settings))
            if self._loader and self._is_ready:
                steps = range(step, min(step + 1, self._preflight.profile.steps) + 1)
                self._plan(self._loader, [(one, micro_batch) for one in steps for micro_batch in stage.loaded(one)])

    def _own_load(self) -> AbstractContextManager[None]:
        self._may_have_left_values, self._repeats_the_loader = not self._repeats_the_loader, False
        return self._data.loading()

    def _timed(self, scope: Scope, savings: list[float]) -> Scope:
        @contextmanager
        def timing() -> Iterator[None]:
            with scope():
                began = self._clock()
                yield
                savings.append(self._clock() - began)

        return lambda: timing() if self._is_measuring else scope()

    def _clock(self) -> float:
        """Runs while a loader could be working instead. Without a spare core, that is only while this thread sleeps."""
        computed = 0.0 if self._has_spare_core else time.thread_time()
        return time.monotonic() - self._model.device.preempted_seconds() - computed

    def _start_if_it_pays(self, spare_memory: int) -> None:
        count, elapsed = len(self._loads), time.monotonic() - self._measured_since
        usual = statistics.median_low(self._loads) + sum(self._hashings) / count
        pays = self._may_start and usual >= _LEAST_SECONDS and usual * count >= _LEAST_SHARE * elapsed
        self._is_measuring = False
        self._loads.clear()
        self._hashings.clear()
        if pays and 2 * (self._preflight.profile.footprint + 2 * BUFFER_BYTES) <= spare_memory:
            self._loader, self._may_start = start_helper("unbroken.agent.loader"), False
            self._data.on_confirm = self._new_pins.update

    def _plan(self, loader: Channel, keys: list[Key]) -> None:
        if keys != self._planned:
            loader.send(Plan(keys, self._new_pins))
            self._awaited = (self._awaited & set(keys)) | set(keys).difference(self._planned)
            self._planned, self._received = keys, {key: self._received[key] for key in keys if key in self._received}
        self._new_pins.clear()

    def _take(self, step: int, micro_batch: int) -> Batch | None:
        if (key := (step, micro_batch)) in self._awaited:
            with self._unless_the_loader_dies():
                while self._loader and key in self._awaited:
                    self._receive(self._loader)
        if not (loaded := self._received.get(key)):
            return None
        if self._may_have_left_values:  # This load may reset them, which changes nothing in the loader.
            self._repeats_the_loader = True
            return None
        self._data.add_loader_s(loaded.pins)
        return decode_batch(loaded.batch)

    def _receive(self, loader: Channel) -> None:
        """The wait counts as the call that the loader is in, so a load that hangs has the usual effect."""
        if not loader.poll():
            with self._model.calls(self._call, "in the loader"):
                loader.poll(None)
        if isinstance(message := loader.receive(Loaded | str), str):
            self._call = message
            return
        self._data.add_loader_s(message.pins)  # The data set may have cached the files for later batches.
        if message.key in self._awaited and message.batch:
            while sum(len(loaded.batch) for loaded in self._received.values()) > BUFFER_BYTES:
                del self._received[next(iter(self._received))]
            self._received[message.key] = message
        self._awaited.discard(message.key)

    @contextmanager
    def _unless_the_loader_dies(self) -> Iterator[None]:
        try:
            yield
        except (EOFError, OSError):
            self._stop()

    def _stop(self) -> None:
        if self._loader:
            self._loader.close()
        self._loader, self._may_start, self._awaited, self._received = None, False, set(), {}
        self._data.on_confirm = lambda _: None
