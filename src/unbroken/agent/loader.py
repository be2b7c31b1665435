"""The process that loads a worker's micro-batches ahead of their passes. See worker/prefetch.py.

It loads the job by itself, so it shares no connection, file offset or pool with the worker.
"""

import math
import os
import queue
import sys
import threading
import time
from collections import deque
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import NoReturn

from unbroken.agent.linux import die_with_parent
from unbroken.agent.load_effects import watch_for_load_effects
from unbroken.agent.preflight_runner.runner import open_profiled
from unbroken.comm.settings import Settings
from unbroken.data.helper_process import Channel, connection_to_parent
from unbroken.data.watch import DataWatch
from unbroken.errors import UnbrokenError
from unbroken.numerics.batches import load_batch
from unbroken.numerics.model import Model, empty_model
from unbroken.numerics.names import DATA_FILES
from unbroken.numerics.update.frozen import Frozen
from unbroken.preflight.fingerprint import PreflightResult
from unbroken.preflight.texts.collect import has_other_sources
from unbroken.worker.batch_codec import encode_batch
from unbroken.worker.prefetch import BUFFER_BYTES, IMPORTED, READY, Key, Loaded, Plan

_QUIET_SECONDS = 0.02
_SWITCH_SECONDS = 0.0002
"""The sending thread needs the GIL several times for each batch, and would by default wait 5 ms each time."""


def main() -> None:
    die_with_parent(os.getppid())
    worker = connection_to_parent("ub-loader")
    worker.send(IMPORTED)
    preflight, settings = worker.receive(tuple[PreflightResult, Settings])
    if has_other_sources(preflight):  # The worker has the code from before the edit.
        return
    data, outbox = DataWatch(preflight.data, settings.directory), _Outbox(worker)
    job = open_profiled(settings.job, preflight, math.inf, settings.memory, restarted=True, watch=data)
    model = empty_model(job, outbox.announce)
    model.calls.retries_loads, model.order = False, preflight.profile.order
    model.loading, model.loads_into_zeros = data.loading, data.plan.loads_into_zeros
    data.each_block = partial(model.calls, DATA_FILES, "in a step", "pins")
    effects = watch_for_load_effects(job)
    worker.send(READY)
    sys.setswitchinterval(_SWITCH_SECONDS)
    plans = queue.SimpleQueue[Plan]()
    for task in (lambda: plans.put(worker.receive(Plan)), outbox.send_one):
        threading.Thread(target=_until_the_worker_ends, args=(task,), daemon=True).start()
    _follow(plans, model, data, effects, outbox)


def _follow(
    plans: queue.SimpleQueue[Plan], model: Model, data: DataWatch, effects: Frozen, outbox: "_Outbox"
) -> NoReturn:
    due, done = deque[Key](), set[Key]()
    while True:
        while not (due and plans.empty()):
            plan = plans.get()
            data.learn(plan.pins)
            done &= set(plan.keys)
            due = deque(key for key in plan.keys if key not in done)
        done.add(key := due.popleft())
        loaded = _load(model, data, key)
        effects.check()  # If this ends the loader, the worker loads the batch itself.
        outbox.put(loaded)


def _load(model: Model, data: DataWatch, key: Key) -> Loaded:
    batches = []

    def load() -> None:
        batches.append(load_batch(model, model.order, *key))

    try:
        load()
        pins = data.report(load_again=load).pins
    except UnbrokenError:
        return Loaded(key, b"", {})  # The next batch has the pins of what this one has read.
    data.confirm({})
    if (encoded := encode_batch(batches[0])) is None:
        os._exit(0)
    return Loaded(key, encoded if batches[0].hash == batches[-1].hash else b"", pins)


class _Outbox:
    """What waits to be sent. A socket holds only a few small batches."""

    def __init__(self, worker: Channel) -> None:
        self._worker, self._changed = worker, threading.Condition()
        self._waiting, self._bytes = deque[Loaded | str](), 0
        self._call, self._announced = "", 0.0

    def announce(self, call: str) -> None:
        """Tells the worker that a call begins, unless it has only just heard of one with that name."""
        if call and (call != self._call or time.monotonic() > self._announced + _QUIET_SECONDS):
            self._call, self._announced = call, time.monotonic()
            self.put(call)

    def put(self, message: Loaded | str) -> None:
        with self._changed:
            self._waiting.append(message)
            self._bytes += _size(message)
            self._changed.notify()
            self._changed.wait_for(lambda: self._bytes <= BUFFER_BYTES)

    def send_one(self) -> None:
        with self._changed:
            self._changed.wait_for(lambda: self._waiting)
            self._bytes -= _size(message := self._waiting.popleft())
            self._changed.notify()
        self._worker.send(message)


def _size(message: Loaded | str) -> int:
    return len(message if isinstance(message, str) else message.batch)


def _until_the_worker_ends(task: Callable[[], None]) -> NoReturn:
    try:
        while True:
            task()
    finally:
        os._exit(0)


if __name__ == "__main__":
    with suppress(EOFError, ConnectionError, UnbrokenError):
        main()
