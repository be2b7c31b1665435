"""Gives a data file the same name on every host: the path that the run's first host had for it.

Each host finds some files as it starts, its *anchors*: those that `job()` has opened, and those of a few examples.
Pairing them with the first host's shows where each folder has moved, and so names the files that are opened later too.
"""

import os
from collections import defaultdict
from collections.abc import Callable, Mapping, Sequence
from pathlib import PurePath

import msgspec

Anchors = Mapping[str, int]
"""Each path with its size in bytes, in the order in which they were found."""

_LIKENESSES: Sequence[Callable[[str, int], object]] = (
    lambda path, _: path,
    lambda path, _: path.split("/")[-3:],
    lambda path, _: path.split("/")[-2:],
    lambda path, _: path.split("/")[-1:],
    lambda _, size: size,
    lambda *_: "any that is left",
)
"""What two anchors must share to be a pair, from the most to the least telling."""


class FileNames(msgspec.Struct, frozen=True):
    """Translates paths. Each field maps a path on one host to the corresponding path on another."""

    files: dict[str, str] = {}
    folders: dict[str, str] = {}

    def __call__(self, path: str) -> str:
        if renamed := self.files.get(path := printable(path)):
            return renamed
        folder = path
        while self.folders and folder != (folder := os.path.dirname(folder)):
            if moved := self.folders.get(folder):
                return os.path.join(moved, path[len(folder) :].lstrip("/"))
        return path


def printable(path: str) -> str:
    """A path need not be valid UTF-8, but a message must be."""
    return path if path.isascii() else os.fsencode(path).decode(errors="backslashreplace")


def translation(source: Anchors, target: Anchors) -> FileNames:
    """From the paths of the host with the `source` anchors to those of the host with the `target` anchors."""
    pairs, names = _paired(source, target), FileNames()
    if all(old == new for old, new in pairs.items()):
        return names
    for old, new in {os.path.dirname(old): os.path.dirname(new) for old, new in pairs.items()}.items():
        old_folder, new_folder = PurePath(old), PurePath(new)
        names.folders[old] = new
        while old != new and old_folder.name and old_folder.name == new_folder.name:
            old_folder, new_folder = old_folder.parent, new_folder.parent
            names.folders.setdefault(str(old_folder), str(new_folder))
    return FileNames({old: new for old, new in pairs.items() if names(old) != new}, names.folders)


def _paired(source: Anchors, target: Anchors) -> dict[str, str]:
    """An anchor may be left without a partner, as a cache that only one of the hosts has."""
    pairs: dict[str, str] = {}
    for likeness in _LIKENESSES:
        taken = set(pairs.values())
        groups: dict[str, tuple[list[str], list[str]]] = defaultdict(lambda: ([], []))
        for side, (anchors, done) in enumerate(((source, pairs.keys()), (target, taken))):
            for path, size in anchors.items():
                if path not in done:
                    groups[repr(likeness(path, size))][side].append(path)
        for own, others in groups.values():
            if len(own) == len(others):
                pairs.update(zip(own, others, strict=True))
    return pairs
