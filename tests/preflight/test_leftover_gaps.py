"""Layers that the reading of a pass's code misjudges. The judge is the plain loop of test_leftovers.py."""

from pathlib import Path
from typing import Any

import pytest
import torch
from torch import Tensor, nn

from tests.preflight.test_leftovers import around, remembers
from tests.support import inprocess
from tests.support.harness import ROOT, unbroken
from unbroken.errors import Refused


class Counts(nn.Linear):
    def __init__(self) -> None:
        super().__init__(6, 6)
        self.calls, self.settings = 0, {"calls": 0, "scale": 0.5}


class ScalesANarrowedView(Counts):
    def forward(self, x: Tensor) -> Tensor:
        self.calls += 1
        y = super().forward(x)
        head = torch.narrow(y, 1, 0, 3)
        if self.calls > 60:
            head *= 0.5
        return y


class WritesThroughALoop(Counts):
    def forward(self, x: Tensor) -> Tensor:
        self.calls += 1
        y, z = super().forward(x), x.tanh() * 2
        for branch in (y, z):
            if self.calls > 60:
                branch[:, :3] = 0
        return y + z


class CountsAmongItsSettings(Counts):
    def forward(self, x: Tensor) -> Tensor:
        self.settings["calls"] += 1
        return super().forward(x) * self.settings["scale"]


class ActsOnItsCount(Counts):
    def forward(self, x: Tensor) -> Tensor:
        self.settings["calls"] += 1
        return super().forward(x) * (0.5 if self.settings.get("calls") > 10**6 else 1)


class ActsOnAllItems(Counts):
    def forward(self, x: Tensor) -> Tensor:
        self.settings.update(calls=self.settings["calls"] + 1)
        return super().forward(x) * (0.5 if max(self.settings.values()) > 10**6 else 1)


class CopiesItsCount(Counts):
    def forward(self, x: Tensor) -> Tensor:
        self.settings["calls"] += 1
        if self.settings["calls"] > 10**6:
            self.settings.update({"scale": 1})
        return super().forward(x) * self.settings["scale"]


class ActsThroughAnAlias(Counts):
    def forward(self, x: Tensor) -> Tensor:
        self.settings["calls"] += 1
        settings = self.settings
        return super().forward(x) * (0.5 if settings["calls"] > 10**6 else 1)


@pytest.mark.parametrize("layer", [ActsOnItsCount, ActsOnAllItems, CopiesItsCount, ActsThroughAnAlias])
def test_a_count_among_settings_may_not_act(layer: Any) -> None:
    with pytest.raises(Refused, match="`settings` changes from call to call"):
        inprocess.probe(around(layer))


@pytest.mark.parametrize(
    ("layer", "unchecked"), [(ScalesANarrowedView, []), (WritesThroughALoop, []), (ScalesANarrowedView, ["another"])]
)
def test_a_count_that_acts_indirectly_is_refused(layer: Any, unchecked: list[str], tmp_path: Path) -> None:
    assert remembers(layer)
    job = f"from {__name__} import {layer.__name__}, around\n"
    job += f"def job(): return around({layer.__name__}, unchecked={unchecked})\n"
    (tmp_path / "job.py").write_text(job)
    line, variables = ("reference", tmp_path / "job.py", "--dir", tmp_path / "run"), {"PYTHONPATH": str(ROOT)}
    assert "each call changes calls" in unbroken(*line, status=2, env=variables).errors


def test_an_idle_count_in_a_dictionary_of_settings_is_accepted() -> None:
    assert not remembers(CountsAmongItsSettings)
    inprocess.probe(around(CountsAmongItsSettings))
