"""Keeps the job's code from telling a stand-in from a real tensor, so that code which picks tensors includes it.

A stand-in answers a question about its device or its address as the real tensor would. Any other question that it
would answer differently is refused.

The device that it gives equals the real one, but is another object. A tensor that is asked for there is a stand-in too.
"""

import inspect
from collections.abc import Callable
from functools import cache
from typing import Any, NoReturn

import torch
from torch import Tensor
from torch.overrides import TorchFunctionMode

from unbroken.device.interface import default_device
from unbroken.numerics.update import libraries
from unbroken.torch_private import memory_id

_ABOUT_THE_DEVICE = ("device", "is_meta", "is_cpu", "is_cuda", "get_device", "__dlpack_device__")
_ABOUT_THE_MEMORY = ("data_ptr", "const_data_ptr", "untyped_storage", "storage")
_ABOUT_THE_LAYOUT = ("is_sparse", "layout", "sparse_dim", "dense_dim", "is_contiguous")
"""A stand-in's gradient is always dense. So the layer that has a sparse one refuses these questions about it."""
_UNANSWERABLE = ("storage_type", "numpy", "__array__", "__dlpack__", "share_memory_")
QUESTIONS = frozenset({*_ABOUT_THE_DEVICE, *_ABOUT_THE_MEMORY, *_ABOUT_THE_LAYOUT, *_UNANSWERABLE, "type"})
"""The attributes of a tensor by which code could tell a stand-in."""
_META = torch.device("meta")
_ADDRESS_BITS = 48
"""Each stand-in's storage gets a range of addresses of this size, beyond all real memory."""

Refuse = Callable[[str], NoReturn]


@cache
def stand_ins_device() -> torch.device:
    return _real_tensor().device


@cache
def _real_tensor() -> Tensor:
    return torch.empty(0, device=default_device().torch_device)


@cache
def _questions_by_function() -> dict[object, str]:
    getters = {name: getattr(Tensor, name) for name in QUESTIONS if hasattr(Tensor, name)}
    return {getter if callable(getter) else getter.__get__: name for name, getter in getters.items()}


class Disguise(TorchFunctionMode):
    def __init__(self, refuse: Refuse) -> None:
        super().__init__()
        self._refuse, self._device, self._questions = refuse, stand_ins_device(), _questions_by_function()

    def __torch_function__(self, function: Callable[..., Any], _: Any, arguments: Any = (), options: Any = None) -> Any:
        if question := self._questions.get(function):
            tensor = arguments[0]
            is_conversion = question == "type" and (len(arguments) > 1 or options)
            if question in _ABOUT_THE_LAYOUT:
                if tensor.is_sparse and _is_asked_by_the_job():
                    self._refuse(f"it looks for sparse gradients (`{question}`), and cannot see those of other layers.")
            elif tensor.is_meta and not is_conversion:
                return self._answer(question, function, tensor)
        options = {name: _META if value is self._device else value for name, value in (options or {}).items()}
        return function(*(_META if value is self._device else value for value in arguments), **options)

    def _answer(self, question: str, function: Callable[..., Any], stand_in: Tensor) -> object:
        if question in _ABOUT_THE_DEVICE:
            answer = function(_real_tensor())
            return self._device if isinstance(answer, torch.device) else answer
        if question == "type":
            return _real_tensor().to(stand_in.dtype).type()
        if question not in _ABOUT_THE_MEMORY:
            self._refuse(f"it needs values of other layers (`{question}`).")
        if question.endswith("data_ptr"):
            start = _Storage(stand_in, 1, self._refuse).data_ptr()
            return start + stand_in.storage_offset() * stand_in.itemsize if stand_in.numel() else 0
        return _Storage(stand_in, stand_in.itemsize if question == "storage" else 1, self._refuse)


class _Storage:
    """A stand-in's storage, with what code needs to find the tensors that share memory."""

    def __init__(self, stand_in: Tensor, item_bytes: int, refuse: Refuse) -> None:
        self.device = stand_ins_device()
        self._bytes, self._item_bytes, self._refuse = stand_in.untyped_storage().nbytes(), item_bytes, refuse
        self._address = memory_id(stand_in) << _ADDRESS_BITS if self._bytes else 0

    def data_ptr(self) -> int:
        return self._address

    def nbytes(self) -> int:
        return self._bytes

    def size(self) -> int:
        return self._bytes // self._item_bytes

    def __eq__(self, other: object) -> bool:
        return isinstance(other, _Storage) and other._address == self._address

    def __hash__(self) -> int:
        return hash(self._address)

    def __getattr__(self, name: str) -> NoReturn:
        self._refuse(f"it needs values of other layers (`{name}` of their storage).")


def _is_asked_by_the_job() -> bool:
    """Call it from `__torch_function__`. PyTorch's optimizers ask too, but only to update that one parameter."""
    asker = inspect.currentframe().f_back.f_back  # type: ignore[union-attr]
    return not libraries.is_trusted_package(asker.f_globals["__name__"])  # type: ignore[union-attr]
