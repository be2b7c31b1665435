"""Recognises the values that sign a batch: the id of its process, the name of its host, or the time.

They are left out of its hash. Other marks of a process are found by being constant: see constants.py.
"""

import os
import re
import socket
import threading
import time
from datetime import datetime

import numpy
import torch
from torch import Tensor

_RECENT_SECONDS, _LONGEST_TEXT = 60, 200


def is_signature(value: object) -> bool:
    match value:
        case Tensor() if type(value) is Tensor and value.layout == torch.strided and not value.is_nested:
            exact = value.dtype in (torch.int32, torch.int64, torch.float64) and value.numel() > 0
            return exact and is_signature(value.min().item()) and is_signature(value.max().item())
        case numpy.generic():
            return isinstance(item := value.item(), int | float | str) and is_signature(item)
        case datetime():
            return value.year == datetime.now().year and is_signature(value.timestamp())
        case int() | float():
            now = time.time()
            is_recent = any((now - _RECENT_SECONDS) * unit <= value <= (now + 1) * unit for unit in (1, 1e3, 1e6, 1e9))
            return is_recent or value in _process_ids()
        case str() if len(value) <= _LONGEST_TEXT:
            minutes = [time.strftime("%H:%M:", time.localtime(time.time() - ago)) for ago in (0, _RECENT_SECONDS)]
            host = socket.gethostname().split(".")[0] or "localhost"
            names = "|".join(re.escape(str(name)) for name in (host, *_process_ids()))
            has_name = re.search(rf"(?<![^\W_])({names})(?![^\W_])", value)  # As a whole word.
            return bool(has_name) or any(minute in value for minute in minutes)
    return False


def _process_ids() -> set[int]:
    return {os.getpid(), threading.get_ident()}
