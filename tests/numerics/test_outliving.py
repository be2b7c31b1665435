"""The search for what outlives a call of `optimizer` does not lead through every module of the process."""

import sys
from types import SimpleNamespace
from typing import Any

import psutil
import torch

from unbroken.numerics.update.reach import Reach

CONFIGURATION = SimpleNamespace(groups=[{"lr": 0.1}])


def test_the_job_s_groups_are_found_and_the_rest_of_the_process_is_not() -> None:
    def optimizer(named: Any) -> torch.optim.Optimizer:
        print(psutil.virtual_memory(), "apex" in sys.modules)
        return torch.optim.SGD([group | {"params": [p for _, p in named]} for group in CONFIGURATION.groups])

    found = Reach({"job": optimizer}, with_constructors=True).things
    assert id(CONFIGURATION.groups[0]) in found
    assert id(sys.modules) not in found
