"""Keeps the preflight's trial updates from overwriting files, such as the weights that a hook saved in the run.

What would replace a file goes to memory, and this process reads it back from there. Other libraries still read the old
file, which may fail. That only ends a trial, so a layer's real first update must run `unspared`.
"""

import builtins
import io
import os
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import cache, wraps
from pathlib import Path
from typing import Any

import safetensors.torch
import torch

_UPDATES = ("the update of", "the lr_scheduler of", "the trial of lr_scheduler")
_MOST_COPIES = 64
_DRAFT_SECONDS = 2.0
"""A file that is renamed so soon after it was written is the trial's own."""

_copies: dict[str, int] = {}
_new: set[str] = set()
"""The files that this process's trials have made."""
_is_updating = _is_real = False


def spare_files_in(call: str) -> None:
    """Call it with the name of each call into the job's code as that begins, and with "" as it ends."""
    global _is_updating
    if _is_updating := call.startswith(_UPDATES) and not _is_real:
        _intercept()


@contextmanager
def unspared() -> Iterator[None]:
    global _is_real
    _is_real = True
    try:
        yield
    finally:
        _is_real = False


@cache
def _intercept() -> None:
    builtins.open = io.open = _in_updates(_open, io.open)
    os.replace, os.rename = _in_updates(_replace, os.replace), _in_updates(_replace, os.rename)
    torch.save = _in_updates(_save, torch.save)
    names = vars(safetensors.torch)
    names["serialize_file"] = _in_updates(_serialize, names["serialize_file"])
    names["safe_open"] = _in_updates(_load, names["safe_open"])


def _in_updates(instead: Callable[..., Any], usual: Callable[..., Any]) -> Any:
    @wraps(usual)
    def call(*arguments: Any, **options: Any) -> Any:
        return instead(usual, *arguments, **options) if _is_updating else usual(*arguments, **options)

    return call


def _open(usual: Callable[..., Any], file: Any, mode: str = "r", *more: Any, **options: Any) -> Any:
    if not options.get("opener"):
        file = _to_write(file) if "w" in mode or "x" in mode else _to_read(file)
    return usual(file, mode, *more, **options)


def _replace(usual: Callable[..., Any], src: Any, dst: Any, **options: Any) -> None:
    are_files = all(_is_path(one) and os.path.isfile(one) and not os.path.islink(one) for one in (src, dst))
    if options or not are_files or _to_write(dst) is dst:
        usual(src, dst, **options)
        return
    Path(dst).write_bytes(Path(src).read_bytes())
    draft = os.stat(src)
    if os.path.realpath(src) in _new or draft.st_nlink > 1 or abs(time.time() - draft.st_mtime) < _DRAFT_SECONDS:
        os.remove(src)


def _save(usual: Callable[..., Any], obj: object, f: Any, *more: Any, **options: Any) -> None:
    if _to_write(f) is f:
        usual(obj, f, *more, **options)
        return
    with open(f, "wb") as copy:
        usual(obj, copy, *more, **options)


def _load(usual: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
    return usual(*map(_to_read, arguments[:1]), *arguments[1:], **options)


def _serialize(usual: Callable[..., Any], tensors: Any, filename: Any, **options: Any) -> None:
    if _to_write(filename) is filename:
        usual(tensors, filename, **options)
    else:
        Path(filename).write_bytes(safetensors.serialize(tensors, **options))


def _is_path(file: object) -> bool:
    return isinstance(file, str | os.PathLike)


def _to_read(file: Any) -> Any:
    copy = _copies.get(os.path.realpath(file)) if _is_path(file) else None
    return file if copy is None else f"/proc/self/fd/{copy}"


def _to_write(file: Any) -> Any:
    """The path of a copy, or `file` itself if that holds nothing to spare."""
    if not _is_path(file) or str(file).startswith(("/proc/", "/dev/std")):
        return file
    if not os.path.exists(real := os.path.realpath(file)) or not os.path.getsize(real):
        _new.add(real)
    if real in _new or not os.path.isfile(real):
        return file
    if real not in _copies:
        if len(_copies) == _MOST_COPIES:
            os.close(_copies.pop(next(iter(_copies))))
        _copies[real] = os.memfd_create("unbroken-spared")
    return _to_read(file)
