"""Finds the values that `collate` has signed a batch with: the id of its process, the name of its host, or the time.

A batch's own dictionaries, tuples and tensors hold most jobs' data. So a value in them is not left out of the hash
for being constant, as an object's attribute is, but only if it is recognised.
"""

import os
import re
import socket
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Mapping
from datetime import datetime

import numpy
import torch
from torch import Tensor

_ROOT = "batch["
"""The names of places begin so, as in `batch[1]['process'] (int)`."""
_RECENT_SECONDS, _LONGEST_TEXT = 60, 200


def signed_places(collated: object) -> set[str]:
    """The places in which every value is a signature of this process."""
    values = defaultdict[str, list[object]](list)
    _map_values(collated, "batch", lambda place, value: values[place].append(value))
    return {place for place in values if all(map(_is_signature, values[place]))}


def unsigned(collated: object, notes: tuple[str, ...]) -> object:
    """The batch without its values at the places in `notes`."""
    if not any(note.startswith(_ROOT) for note in notes):
        return collated
    return _map_values(collated, "batch", lambda place, value: None if place in notes else value)


def _map_values(value: object, place: str, change: Callable[[str, object], object]) -> object:
    if isinstance(value, Mapping):
        return {key: _map_values(item, f"{place}[{key!r}]", change) for key, item in value.items()}
    if isinstance(value, tuple | list):
        # A list of one type is likely to have an item for each example or token, so its length may vary.
        alike = place != "batch" and isinstance(value, list) and len({*map(type, value)}) == 1
        return [_map_values(item, f"{place}[{':' if alike else i}]", change) for i, item in enumerate(value)]
    return change(f"{place} ({type(value).__name__})", value)


def _is_signature(value: object) -> bool:
    match value:
        case Tensor() if type(value) is Tensor and value.layout == torch.strided and not value.is_nested:
            exact = value.dtype in (torch.int32, torch.int64, torch.float64) and value.numel() > 0
            return exact and _is_signature(value.min().item()) and _is_signature(value.max().item())
        case numpy.generic():
            return isinstance(item := value.item(), int | float | str) and _is_signature(item)
        case datetime():
            return value.year == datetime.now().year and _is_signature(value.timestamp())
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
