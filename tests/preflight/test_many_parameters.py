"""The probe of a layer does not go through all of its parameters once for each of them."""

from dataclasses import replace
from functools import partial
from unittest.mock import patch

import torch
from torch import Tensor, nn

from tests.jobs import slow_loads
from tests.support.inprocess import probe
from unbroken.preflight.checks import optimizer_settings


class Scales(nn.ParameterList):
    def __init__(self, count: int) -> None:
        super().__init__(torch.ones(3) for _ in range(count))

    def __call__(self, rows: Tensor) -> Tensor:
        return rows * torch.stack(list(self)).mean(0)


def walks(count: int) -> tuple[int, int]:
    job = replace(slow_loads.job("global", steps=1), layers=[partial(Scales, count)])
    with (
        patch.object(nn.Module, "parameters", autospec=True, side_effect=nn.Module.parameters) as of_modules,
        patch.object(
            optimizer_settings, "settings_by_parameter", wraps=optimizer_settings.settings_by_parameter
        ) as of_groups,
    ):
        probe(job)
    return of_modules.call_count, of_groups.call_count


def test_more_parameters_take_no_more_walks() -> None:
    assert walks(40) == walks(4)
