"""Layers that read a clock, a file or a global. Some act on it, and the others only log it."""

import datetime as dates
import logging
import math
import os
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from pathlib import Path
from time import monotonic as uptime
from types import SimpleNamespace
from typing import Any

import torch
from torch import Tensor, nn

from unbroken import Job, current_step

LOG = logging.getLogger("outside")
SHARED: dict[str, Any] = {"damping": 1.0, "scale": 2.0}
STATE = SimpleNamespace(damping=1.0)
TIMES: dict[str, float] = defaultdict(float)
TABLES: dict[int, Tensor] = {}
DAMPING = 1.0
TABLE = torch.ones(0, 1)
Effect = Callable[[Tensor], Tensor]


class Layer(nn.Linear):
    """Its branch begins at zero, which hides the effect from any trial."""

    def __init__(self, effect: Effect) -> None:
        super().__init__(2, 2)
        nn.init.zeros_(self.weight), nn.init.zeros_(self.bias)
        self.effect = effect

    def forward(self, x: Tensor) -> Tensor:
        return x + self.effect(super().forward(x))


class Flagged(nn.Linear):
    def __init__(self, measures: bool) -> None:
        super().__init__(2, 2)
        self.measures = measures

    def forward(self, x: Tensor) -> Tensor:
        if self.measures:
            SHARED["damping"] = 0.5 if x.max() > 100 else 1.0
        return super().forward(x) * SHARED["damping"]


class Scheduled(nn.Linear):
    def forward(self, x: Tensor) -> Tensor:
        return super().forward(x * (time.time() > 0))


class Balanced(nn.Linear):
    def __init__(self) -> None:
        super().__init__(2, 2)
        self.register_buffer("offset", torch.zeros(2))


class AfterStepByClock(Balanced):
    def after_step(self) -> None:
        self.offset += dates.date.today().year > 3000


class AfterStepByFile(Balanced):
    def after_step(self) -> None:
        if current_step() > 100:
            self.offset.fill_(float(Path("offset").read_text()))


class AfterStepLogs(Balanced):
    def after_step(self) -> None:
        self.offset += 1 if exists(self.bias) else 2
        if Path("verbose").exists():
            LOG.info("%s %s %s", time.time(), Path("verbose").read_text(), self.offset)


class Hooked(nn.Linear):
    def __init__(self) -> None:
        super().__init__(2, 2)
        self.register_forward_hook(lambda *_: TIMES.update(latest=time.time()))


def exists(value: object) -> bool:
    return value is not None


def plain(h: Tensor) -> Tensor:
    return h


def by_date(h: Tensor) -> Tensor:
    return h * (0.5 if dates.datetime.now().year > 3000 else 1.0)


def by_alias(h: Tensor) -> Tensor:
    if uptime() > 1e12:
        h = h / 2
    return h


def by_local_import(h: Tensor) -> Tensor:
    from time import strftime

    return h * (strftime("%Y") > "3000")


@contextmanager
def timed(name: str) -> Iterator[None]:
    began = time.perf_counter()
    yield
    TIMES[name] += time.perf_counter() - began


def logs_the_time(h: Tensor) -> Tensor:
    with timed("tanh"):
        h = h.tanh()
    if time.time() - TIMES["logged"] > 60:
        LOG.info("%s: %s", dates.datetime.now().isoformat(), h.mean().item())
        TIMES["logged"] = time.time()
    return h


def sets_an_item(h: Tensor) -> Tensor:
    if h.max() > 100:
        SHARED["damping"] = 0.5
    return h


def sets_an_attribute(h: Tensor) -> Tensor:
    STATE.damping = 0.5 if h.max() > 100 else 1.0
    return h


def sets_a_name(h: Tensor) -> Tensor:
    global DAMPING
    if current_step() > 100:
        DAMPING = 0.5
    return h


def with_a_cache(h: Tensor) -> Tensor:
    if len(h) not in TABLES:
        TABLES[len(h)] = torch.ones(len(h), 1)
    return h * TABLES[len(h)]


def logs_the_item(h: Tensor) -> Tensor:
    LOG.info("%s", SHARED["damping"])
    return h * SHARED["scale"]


def by_a_flag_file(h: Tensor) -> Tensor:
    return h / 2 if Path(os.environ["TOP"], "flag").exists() else h


def by_a_folder_s_file(h: Tensor) -> Tensor:
    if os.path.isfile(os.environ["TOP"] + "/flag"):
        sys.stderr.write("halved\n")
        return h / 2
    return h


def logs_by_a_flag(h: Tensor) -> Tensor:
    if not Path(os.environ["TOP"], "flag").exists():
        return h.tanh()
    result = h.tanh()
    LOG.info("%s", result)
    return result


def by_a_pattern(h: Tensor) -> Tensor:
    """Other files come and go in that folder."""
    return h / 2 if any(Path(os.environ["TOP"]).glob("fla?")) else h


def with_a_cache_in_a_text(h: Tensor) -> Tensor:
    path = Path(os.environ["TOP"], f"factor of step {current_step()}")
    if path.exists():
        return h * float(path.read_text())
    (draft := Path(f"{path} {os.getpid()}")).write_text("2")
    draft.rename(path)
    return h * 2


def sets_and_reads(h: Tensor) -> Tensor:
    return sets_an_item(h) * SHARED["damping"]


class Held(nn.Linear):
    def __init__(self) -> None:
        super().__init__(2, 2)
        self.timer, self.tools = time.time, {"ticks": partial(time.monotonic), "scale": 2.0}
        self.config = SimpleNamespace(source=dates.datetime.now)


class ByAHeldClock(Held):
    def forward(self, x: Tensor) -> Tensor:
        return super().forward(x) * (self.timer() > 0)


class ByAClockInADictionary(Held):
    def forward(self, x: Tensor) -> Tensor:
        return super().forward(x) * (self.tools["ticks"]() > 0)


class ByAClockInItsSettings(Held):
    def forward(self, x: Tensor) -> Tensor:
        return super().forward(x) * (self.config.source().year > 0)


class LogsHeldClocks(Held):
    def forward(self, x: Tensor) -> Tensor:
        LOG.info("%s %s %s", self.timer(), self.tools["ticks"](), self.config.source())
        return super().forward(x) * self.tools["scale"]


class Guarded(nn.Linear):
    def __init__(self, clips: bool = False) -> None:
        super().__init__(2, 2)
        self.weight.register_hook(partial(guard, clips=clips))


def guard(gradient: Tensor, clips: bool) -> Tensor:
    if gradient.abs().max() > 1e4:
        raise RuntimeError("The gradient explodes.")
    return gradient.clamp(-100, 100) if clips else gradient


def logs_a_magnitude(h: Tensor) -> Tensor:
    if h.requires_grad:
        h.register_hook(lambda gradient: LOG.info("%f", math.log10(gradient.norm())))
    return h


def by_a_default(h: Tensor, read: Callable[[], float] = time.time) -> Tensor:
    return h * (read() > 0)


def by_a_local_name(h: Tensor) -> Tensor:
    read = time.perf_counter
    return h * (read() > 0)


def measure(effect: Effect, h: Tensor) -> tuple[Tensor, float]:
    began = time.process_time()
    result = effect(h)
    return result, time.process_time() - began


def logs_its_seconds(h: Tensor) -> Tensor:
    h, seconds = measure(torch.tanh, h)
    LOG.info("%f", seconds)
    return measure(torch.tanh, h)[0]


def by_its_seconds(h: Tensor) -> Tensor:
    h, seconds = measure(torch.tanh, h)
    return h * (seconds < 1e9)


def updates_an_item(h: Tensor) -> Tensor:
    SHARED.update(damping=0.5 if h.max() > 100 else 1.0)
    return h


def with_a_growing_table(h: Tensor) -> Tensor:
    global TABLE
    if len(TABLE) < len(h):
        TABLE = torch.ones(len(h), 1)
    return h * TABLE[: len(h)]


def by_a_running_maximum(h: Tensor) -> Tensor:
    if h.max() > 100 * STATE.damping:
        STATE.damping = h.max().item()
    return h / STATE.damping


def with_a_scratch_value(h: Tensor) -> Tensor:
    STATE.damping = 1.0
    if h.max() > 100:
        STATE.damping = 0.5
    return h * STATE.damping


def with_a_setting_that_is_off(h: Tensor) -> Tensor:
    if h.max() > 100 and LOG.disabled:
        SHARED["damping"] = 0.5
    return h * SHARED["damping"]


def with_a_cache_on_disk(h: Tensor) -> Tensor:
    path = Path(os.environ["TOP"], f"table of step {current_step()}")
    if path.exists():
        return h * torch.load(path)
    torch.save(table := torch.ones(2), draft := f"{path} {os.getpid()}")
    os.rename(draft, path)
    return h * table


def by_an_optional_file(h: Tensor) -> Tensor:
    try:
        return h * float(Path(os.environ["TOP"], "flag").read_text())
    except FileNotFoundError:
        return h


def of(*effects: Effect) -> list[Any]:
    return [partial(Layer, effect) for effect in effects]


ACTING = {
    "now": of(by_date),
    "uptime": of(by_alias),
    "strftime": of(by_local_import),
    "time": [partial(Scheduled, 2, 2)],
    "today": [AfterStepByClock],
    "read_text": [AfterStepByFile],
    "SHARED": of(sets_an_item, lambda h: h * SHARED.get("damping")),
    "STATE": of(sets_an_attribute, plain, lambda h: h * STATE.damping),
    "DAMPING": of(sets_a_name, lambda h: h * DAMPING),
    "SHARED, by a setting": [partial(Flagged, True), partial(Flagged, False)],
    "SHARED, of all layers": of(sets_and_reads, sets_and_reads),
    "SHARED, by an update": of(updates_an_item, lambda h: h * SHARED["damping"]),
    "timer": [ByAHeldClock],
    "tools": [ByAClockInADictionary],
    "source": [ByAClockInItsSettings],
    "read": of(by_a_default),
    "perf_counter": of(by_a_local_name),
    "process_time": of(by_its_seconds),
}
"""By the name that the refusal has."""
OTHERS = {
    "a flag file": of(by_a_flag_file),
    "a file by its name": of(by_a_folder_s_file),
    "a running maximum": of(by_a_running_maximum, by_a_running_maximum),
    "an early return": of(logs_by_a_flag),
    "a pattern": of(by_a_pattern),
    "an optional file": of(by_an_optional_file),
    "a cache on disk": of(with_a_cache_on_disk, with_a_cache_in_a_text),
    "a guard that clips": [partial(Guarded, clips=True)],
}
SOUND = {
    "logs": [*of(logs_the_time), AfterStepLogs, Hooked],
    "more logs": [Guarded, LogsHeldClocks, *of(logs_its_seconds, logs_a_magnitude)],
    "an update of another key": of(updates_an_item, logs_the_item),
    "globals of all": of(*[with_a_growing_table, with_a_scratch_value, with_a_setting_that_is_off] * 2),
    "another key": of(sets_an_item, logs_the_item),
    "a cache": of(with_a_cache, lambda h: with_a_cache(h) * 2),
    "a setting that is off": [partial(Flagged, False), *of(lambda h: h * SHARED["damping"])],
}


class Patient:
    def __len__(self) -> int:
        return 8

    def __getitem__(self, index: int) -> tuple[Tensor, Tensor]:
        end = time.monotonic() + 600
        while time.monotonic() < end:  # As a loader that tries again.
            return torch.full((2,), index / 8), torch.ones(2)
        raise TimeoutError


def toggle_the_flag(step: int, _: object) -> None:
    """As a user would, from outside."""
    Path(os.environ["TOP"], f"log of step {step}").touch()
    if step == 2:
        subprocess.run(
            "if [ -e flag ]; then rm flag; else echo 2 > flag; fi", shell=True, cwd=os.environ["TOP"], check=True
        )


def job(case: str, unchecked: str = "", toggles: bool = False) -> Job:
    return Job(
        layers=(ACTING | OTHERS | SOUND)[case],
        dataset=Patient(),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=4,
        micro_batch=2,
        steps=4,
        after_update=toggle_the_flag if toggles else None,
        unchecked=unchecked.split(),
    )
