"""Spares a GPU's host the waits in transformers' masks.

transformers asks a tensor whether the batch has padding or packed sequences, and chooses its attention by the answer.
The answers depend only on the model's mask, positions and shape. So they are read once, and then given again.
"""

import sys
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
        if func is not Tensor.__bool__ or sys._getframe(1).f_globals is not vars(masking_utils):
            return func(*args, **kwargs or {})
        if self._asked == len(self._answers):
            self._answers.append(func(*args))
        self._asked += 1
        return self._answers[self._asked - 1]
