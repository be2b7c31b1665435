"""Builders that seed themselves, so that a plain loop starts from the same weights. The job files import this."""

from collections.abc import Callable, Iterable
from functools import partial

import torch
from torch import nn

Builder = Callable[[], nn.Module]


def seeded(builders: Iterable[Builder]) -> list[Builder]:
    def build(index: int, builder: Builder) -> nn.Module:
        torch.manual_seed(index)
        return builder()

    return [partial(build, index, builder) for index, builder in enumerate(builders)]
