"""Spares a GPU's host the waits in transformers' masks.

transformers asks a tensor whether the batch has padding or packed sequences, and chooses its attention by the answer.
The answers depend only on the model's mask, positions and shape. So they are read once, and then given again.
"""

import inspect
from types import FrameType
from typing import Any

from torch import Tensor
from torch.overrides import TorchFunctionMode
from transformers import masking_utils


class MaskBranches(TorchFunctionMode):
    """Wraps one call of a model. It gives the `answers` in their order, and appends any that it has to read."""

    def __init__(self, answers: list[bool]) -> None:
        super().__init__()
        self._answers, self._asked = answers, 0

    def __torch_function__(self, func: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if func is not Tensor.__bool__ or not _is_called_by_the_masks(inspect.currentframe()):
            return func(*args, **kwargs or {})
        if self._asked == len(self._answers):
            self._answers.append(func(*args))
        self._asked += 1
        return self._answers[self._asked - 1]


def _is_called_by_the_masks(frame: FrameType | None) -> bool:
    return bool(frame and frame.f_back and frame.f_back.f_globals is vars(masking_utils))
