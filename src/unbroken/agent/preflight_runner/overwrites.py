"""Keeps the preflight's trial updates from overwriting files, such as the weights that a hook saved in the run.

Unlike confinement.py, this lets nothing fail, since the real update may need to compile or to log. What would replace
a file goes to memory, and this process reads it back from there.
"""

import builtins
import io
import os
from collections.abc import Callable
from functools import cache, wraps
from pathlib import Path
from typing import Any

import safetensors.torch
import torch

_UPDATES = ("the update of", "the lr_scheduler of", "the trial of lr_scheduler")
_MOST_COPIES = 64

_copies: dict[str, int] = {}
_new: set[str] = set()
"""The files that this process's trials have made."""
_is_updating = False


def spare_files_in(call: str) -> None:
    """Call it with the name of each call into the job's code as that begins, and with "" as it ends."""
    global _is_updating
    if _is_updating := call.startswith(_UPDATES):
        _intercept()


@cache
def _intercept() -> None:
    builtins.open = io.open = _in_updates(_open, io.open)
    os.replace, os.rename = _in_updates(_replace, os.replace), _in_updates(_replace, os.rename)
    torch.save = _in_updates(_save, torch.save)
    safetensors.torch.serialize_file = _in_updates(_serialize, safetensors.torch.serialize_file)  # type: ignore[attr-defined]


def _in_updates(instead: Callable[..., Any], usual: Callable[..., Any]) -> Any:
    @wraps(usual)
    def call(*arguments: Any, **options: Any) -> Any:
        return instead(usual, *arguments, **options) if _is_updating else usual(*arguments, **options)

    return call


def _open(usual: Callable[..., Any], file: Any, mode: str = "r", *more: Any, **options: Any) -> Any:
    is_copied = _is_path(file) and (_is_spared(file) if "w" in mode else os.path.realpath(file) in _copies)
    if is_copied and not options.get("opener"):
        file = _copy_of(file)
    return usual(file, mode, *more, **options)


def _replace(usual: Callable[..., Any], src: Any, dst: Any, **options: Any) -> None:
    if options or not _is_path(src) or not os.path.isfile(src) or not _is_spared(dst):
        usual(src, dst, **options)
        return
    Path(dst).write_bytes(Path(src).read_bytes())
    if os.path.realpath(src) in _new:
        os.remove(src)


def _save(usual: Callable[..., Any], obj: object, f: Any, *more: Any, **options: Any) -> None:
    if not _is_spared(f):
        usual(obj, f, *more, **options)
        return
    with open(f, "wb") as copy:
        usual(obj, copy, *more, **options)


def _serialize(usual: Callable[..., Any], tensors: object, filename: Any, **options: Any) -> None:
    if not _is_spared(filename):
        usual(tensors, filename, **options)


def _is_path(file: object) -> bool:
    return isinstance(file, str | os.PathLike)


def _is_spared(file: Any) -> bool:
    """Call it before a write."""
    if not _is_path(file):
        return False
    if not os.path.exists(file):
        _new.add(os.path.realpath(file))
    return os.path.isfile(file) and os.path.realpath(file) not in _new


def _copy_of(path: Any) -> str:
    if (real := os.path.realpath(path)) not in _copies:
        if len(_copies) == _MOST_COPIES:
            os.close(_copies.pop(next(iter(_copies))))
        _copies[real] = os.memfd_create("unbroken-spared")
    return f"/proc/self/fd/{_copies[real]}"
