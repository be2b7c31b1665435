"""A pass leaves nothing behind that a later pass acts on. Logs, meters and caches are no such thing.

The judge is a plain loop: a job must be refused just if a layer that has had earlier calls differs from a new one.
"""

import argparse
import enum
import hashlib
import itertools
import json
import logging
import os
import random
import time
from collections import defaultdict, deque
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import numpy
import pytest
import torch
from torch import Tensor, nn

from tests.support import inprocess
from tests.support.harness import JOBS, unbroken
from unbroken import Job, at_step, current_step
from unbroken.errors import Refused

STEPS = 700
Phase = enum.Enum("Phase", "SOFT HARD")


class Meter:
    def __init__(self) -> None:
        self.sum, self.count = 0.0, 0

    def update(self, value: float) -> None:
        self.sum += value
        self.count += 1

    @property
    def mean(self) -> float:
        return self.sum / self.count

    def __str__(self) -> str:
        return f"{self.mean:.2f}"


class Base(nn.Linear):
    def __init__(self) -> None:
        super().__init__(6, 6)
        self.calls, self.seconds, self.phase, self.switch_at = 0, 0.0, Phase.SOFT, 333
        self.arguments = argparse.Namespace(passes=0)
        self.history: list[float] = []
        self.totals: dict[str, float] = defaultdict(float)
        self.cache: dict[int, Tensor] = {}
        self.meter, self.recent, self.dropout = Meter(), deque[float](maxlen=50), nn.Dropout(0.5)
        self.generator, self.turns = random.Random(0), itertools.cycle([1] * 99 + [2])
        self.logger, self.file = logging.getLogger("layer"), open(os.devnull, "w")  # noqa: SIM115
        self.register_buffer("usage", torch.zeros(6), persistent=False)


class Prints(Base):
    def forward(self, x: Tensor) -> Tensor:
        self.calls += 1
        y = super().forward(x)
        if self.calls % 100:
            return y
        message = f"call {self.calls}: {y.norm().item()}"
        self.logger.info(message)
        self.file.write(json.dumps({"calls": self.calls}))
        torch.save(y, os.devnull)
        return y


class Times(Base):
    def forward(self, x: Tensor) -> Tensor:
        began = time.perf_counter()
        y = super().forward(x)
        self.seconds += time.perf_counter() - began
        self.totals["seconds"] += time.perf_counter() - began
        return y


class Meters(Base):
    def forward(self, x: Tensor) -> Tensor:
        y = super().forward(x)
        self.meter.update(y.sum().item())
        self.recent.append(y.mean().item())
        self.usage.add_(y.detach().sum(0))
        self.report(y)
        return y - y.mean() / y.abs().sum()

    def report(self, y: Tensor) -> None:
        if self.meter.count % 50:
            return
        print(self.meter, self.meter.mean, numpy.mean(self.recent), y.std(), file=self.file)
        self.meter.sum, self.meter.count = 0.0, 0
        self.usage.zero_()


class LogsGradients(Base):
    def forward(self, x: Tensor) -> Tensor:
        if (y := super().forward(x)).requires_grad:
            y.register_hook(lambda gradient: self.history.append(gradient.norm().item()))
        return y


class LooksNowAndThen(Base):
    def forward(self, x: Tensor) -> Tensor:
        self.calls += 1
        y = super().forward(x)
        if self.calls % 10 == 0 and y.requires_grad:
            scale = y.abs().max().item()
            y.register_hook(lambda gradient: print(gradient.norm(), file=self.file))
            print(scale, file=self.file)
        scale = 0.5
        return y * scale


class SamplesItsLog(Base):
    def forward(self, x: Tensor) -> Tensor:
        if self.generator.random() < 0.01:
            print(x, file=self.file)
        return super().forward(x)


class Caches(Base):
    def forward(self, x: Tensor) -> Tensor:
        if len(x) in self.cache:
            self.calls += 1
        else:
            self.cache[len(x)] = torch.arange(len(x))[:, None] / 8
        return super().forward(x + self.cache[len(x)])


class AssignsInEveryStep(Base):
    def forward(self, x: Tensor) -> Tensor:
        self.phase = Phase.HARD if current_step() > 4 else Phase.SOFT
        self.dropout.p = 0.5 * current_step() / STEPS
        return self.dropout(super().forward(x)) * self.phase.value


class CachesByStep(Base):
    def forward(self, x: Tensor) -> Tensor:
        if self.calls != current_step():
            self.calls, self.seconds = current_step(), 1 / current_step()
        return super().forward(x) * self.seconds


class HashesItsCount(Base):
    def forward(self, x: Tensor) -> Tensor:
        self.calls += 1
        is_special = hashlib.sha256(str(self.calls).encode()).digest()[0] == 0
        return super().forward(x) * (2 if is_special else 1)


class CountsInATable(Base):
    def forward(self, x: Tensor) -> Tensor:
        (seen := vars(self).setdefault("seen", [])).append(None)
        return super().forward(x) * (len(seen) // 500 + 1)


class ActsInAHelper(Base):
    def forward(self, x: Tensor) -> Tensor:
        self.meter.update(1)
        self.adjust(y := super().forward(x), self.meter.count)
        return y

    def adjust(self, values: Tensor, count: int) -> None:
        if count == 600:
            values[0] = 0


class EndsItsDropout(Base):
    def forward(self, x: Tensor) -> Tensor:
        self.history.append(0)
        if len(self.history) > 500:
            self.dropout.p = 0
        return self.dropout(super().forward(x))


class DrawsForItsLog(Base):
    def forward(self, x: Tensor) -> Tensor:
        self.calls += 1
        if self.calls % 500 == 0:
            print(x[torch.randint(len(x), ())], file=self.file)
        return self.dropout(super().forward(x))


class ReturnsEarly(Base):
    def forward(self, x: Tensor) -> Tensor:
        self.calls += 1
        y = super().forward(x)
        if self.calls % 500:
            return y
        y *= 2
        return y


class HalvesAView(Base):
    def forward(self, x: Tensor) -> Tensor:
        self.calls += 1
        y = super().forward(x)
        head = y[:, :3]
        if self.calls > 500:
            head *= 0.5
        return y


class CountsInItsArguments(Base):
    def forward(self, x: Tensor) -> Tensor:
        self.arguments.passes += 1
        y = super().forward(x)
        if self.arguments.passes > 500:
            nn.functional.dropout(y, inplace=True)
        return y


class StepsAScheduler(Base):
    def __init__(self) -> None:
        super().__init__()
        (optimizer := torch.optim.SGD([torch.zeros(1)], lr=1.0)).step()
        self.schedule = torch.optim.lr_scheduler.StepLR(optimizer, 500)

    def forward(self, x: Tensor) -> Tensor:
        self.schedule.step()
        return super().forward(x) * self.schedule.get_last_lr()[0]


class CountsItsSteps(Base):
    def forward(self, x: Tensor) -> Tensor:
        if current_step() != self.switch_at:
            self.switch_at = current_step()
            self.calls += 1
        return super().forward(x) * (2 if self.calls > 500 else 1)


def damp(values: Tensor) -> None:
    values[:, :3] = 0


class CallsAHelperLater(Base):
    def forward(self, x: Tensor) -> Tensor:
        self.calls += 1
        y = super().forward(x)
        if self.calls > 500:
            damp(y)
        return y


class RunsOutOfATable(Base):
    def forward(self, x: Tensor) -> Tensor:
        self.calls += 1
        scale = 1
        try:
            range(500)[self.calls]
        except IndexError:
            scale = 2
        return super().forward(x) * scale


class DrawsItsOwn(Base):
    def forward(self, x: Tensor) -> Tensor:
        return super().forward(-x if self.generator.random() < 0.003 else x)


class TakesTurns(Base):
    def forward(self, x: Tensor) -> Tensor:
        return super().forward(x) * next(self.turns)


class KeepsAnEnum(Base):
    def forward(self, x: Tensor) -> Tensor:
        if current_step() > 4:
            self.phase = Phase.HARD
        return super().forward(x) * self.phase.value


class SwitchesInOneStep(Base):
    def forward(self, x: Tensor) -> Tensor:
        if current_step() == self.switch_at:
            self.totals["shift"] = 1
        return super().forward(x) + self.totals["shift"]


class SwitchesAMode(Base):
    def forward(self, x: Tensor) -> Tensor:
        if current_step() >= 500:
            self.dropout.eval()
        return self.dropout(super().forward(x))


SOUND = [Prints, Times, Meters, LogsGradients, LooksNowAndThen, SamplesItsLog, Caches, AssignsInEveryStep, CachesByStep]
UNSOUND = {
    HashesItsCount: "calls",
    CountsInATable: "seen",
    ActsInAHelper: "count",
    EndsItsDropout: "history",
    DrawsForItsLog: "calls",
    ReturnsEarly: "calls",
    HalvesAView: "calls",
    CountsInItsArguments: "passes",
    StepsAScheduler: "schedule",
    CountsItsSteps: "calls",
    CallsAHelperLater: "calls",
    RunsOutOfATable: "calls",
    DrawsItsOwn: "generator",
    TakesTurns: "turns",
    KeepsAnEnum: "phase",
    SwitchesInOneStep: "totals",
    SwitchesAMode: "eval",
}


def remembers(build: Callable[[], nn.Module]) -> bool:
    """A plain loop over all steps and back, in which one layer is compared with a new one for each pass."""

    def result(layer: nn.Module, step: int) -> Tensor:
        torch.manual_seed(step)
        with at_step(step):
            return layer(torch.ones(2, 6))

    def new() -> nn.Module:
        torch.manual_seed(0)
        return build()

    veteran = new()
    return any(not torch.equal(result(veteran, step), result(new(), step)) for step in (*range(1, STEPS), 1))


def around(layer: Any, **fields: Any) -> Job:
    linear = partial(nn.Linear, 6, 6)
    return Job(
        layers=[linear, layer, linear],
        dataset=torch.utils.data.TensorDataset(*torch.randn(2, 16, 6)),
        loss=lambda output, target: ((output - target).square().sum(), len(target)),
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=0.01),
        global_batch=4,
        micro_batch=2,
        steps=STEPS,
        **fields,
    )


@pytest.mark.parametrize("layer", SOUND)
def test_logs_meters_and_caches_are_accepted(layer: Any) -> None:
    assert not remembers(layer)
    inprocess.probe(around(layer))


@pytest.mark.parametrize("layer", UNSOUND)
def test_what_a_later_pass_acts_on_is_refused_unless_it_is_declared(layer: Any) -> None:
    assert remembers(layer)
    with pytest.raises(Refused, match=rf'layer 1 \({layer.__name__}\) .*`unchecked=\["{UNSOUND[layer]}"\]`'):
        inprocess.probe(around(layer))
    inprocess.probe(around(layer, unchecked=[UNSOUND[layer]]))


def test_a_generator_within_a_library_s_transform_is_refused() -> None:
    def collate(examples: list[Any]) -> Any:
        x, y = torch.utils.data.default_collate(examples)
        return (-x if next(iter(sampler)) == 0 else x), y

    sampler = torch.utils.data.RandomSampler(range(1000), generator=torch.Generator())
    with pytest.raises(Refused, match=r"^`collate` or the data set .*`sampler` changes"):
        inprocess.probe(around(nn.Tanh, collate=collate))


def test_a_run_resumes_with_the_declaration_and_keeps_its_bits(tmp_path: Path) -> None:
    """The flag is set from step 5 on, so the job is refused only once it has that many steps."""
    source = (JOBS / "gated.py").read_text().replace("        unchecked=unchecked,\n", "")
    job = tmp_path / "job.py"
    line = "run", job, "--dir", tmp_path / "run", "--workers", 1, "--deadline", 60, "--json"
    job.write_text(source.replace("steps=8", "steps=4"))
    first = unbroken(*line).bits()
    job.write_text(source)
    assert 'add `unchecked=["is_hard"]` to the Job' in unbroken(*line, status=2).errors
    job.write_text(source.replace("steps=8", 'steps=8, unchecked=["is_hard"]'))
    assert first | unbroken(*line).bits() == unbroken("reference", job, "--dir", tmp_path / "alone", "--json").bits()
