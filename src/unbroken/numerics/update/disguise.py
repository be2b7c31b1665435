"""Makes a stand-in say that it is on the real device, so that code which picks or groups tensors by that includes it.

The device that it gives equals the real one, but is another object. A tensor that is asked for there is a stand-in too.
"""

from collections.abc import Callable
from functools import cache
from typing import Any

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode

from unbroken.device.interface import default_device

QUESTIONS = ("device", "is_meta", "is_cpu", "is_cuda", "get_device")
"""The attributes of a tensor that tell where it is."""
_META = torch.device("meta")


@cache
def stand_ins_device() -> torch.device:
    return _real_tensor().device


@cache
def _real_tensor() -> Tensor:
    return torch.empty(0, device=default_device().torch_device)


class Disguise(TorchFunctionMode):
    def __init__(self) -> None:
        super().__init__()
        self._device, getters = stand_ins_device(), (getattr(Tensor, name) for name in QUESTIONS)
        self._questions = {getter if callable(getter) else getter.__get__ for getter in getters}

    def __torch_function__(self, function: Callable[..., Any], _: Any, arguments: Any = (), options: Any = None) -> Any:
        if function in self._questions and arguments[0].is_meta:
            answer = function(_real_tensor())
            return self._device if isinstance(answer, torch.device) else answer
        options = {name: _META if value is self._device else value for name, value in (options or {}).items()}
        return function(*(_META if value is self._device else value for value in arguments), **options)
