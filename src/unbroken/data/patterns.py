"""Which files a glob pattern names. A disk and S3 share these rules, so that a copy of the data gives the same files.

They are those of `glob`, except that no file counts twice, and nothing that cannot be read is passed over.
"""

import fnmatch
import os
import posixpath
import re
import stat
from collections.abc import Iterable, Iterator, Sequence
from typing import Protocol

from unbroken.errors import Refused

_WILDCARD = re.compile(r"[*?[]")
_FILE_SYSTEM_S_OWN = "lost+found"


class _Tree(Protocol):
    def names_in(self, path: str) -> Iterable[str]:
        """None, unless it is a folder."""

    def is_file(self, path: str) -> bool: ...


def matching_files(pattern: str) -> list[str]:
    """Absolute paths, in order."""
    try:
        found = _matching(_Disk(), os.path.expanduser(pattern))
    except OSError as error:
        cause = error.strerror
        if os.path.islink(error.filename):
            cause = f"it is a link to {os.readlink(error.filename)} ({cause})"
        raise Refused(
            f"{pattern} takes in {error.filename}, which cannot be read: {cause}. Mend or remove it. If that changes "
            "the data of a run, fork the run with --init-from."
        ) from None
    return sorted(set(map(os.path.abspath, found)))


def matching_keys(pattern: str, keys: Iterable[str]) -> list[str]:
    """`keys` must have all objects below `fixed_folder(pattern)`."""
    return sorted(_matching(_Keys(keys), _as_key(pattern)))


def fixed_folder(pattern: str) -> str:
    """The deepest folder of keys that has all matches."""
    return _WILDCARD.split(_as_key(pattern))[0].rpartition("/")[0]


def advice_if_none_matches(pattern: str) -> str:
    if "{" in pattern:
        return "Braces are not expanded. Use *, ? or a set of characters such as [0-4]."
    if "[" in pattern:
        return "Brackets stand for a set of characters. For a bracket in a name, write [[]."
    return "Give a glob like shards/*.bin."


def _as_key(pattern: str) -> str:
    return posixpath.normpath(pattern).lstrip("/")


def _matching(tree: _Tree, pattern: str) -> set[str]:
    if tree.is_file(pattern):
        return {pattern}
    return set(_below(tree, "/" * pattern.startswith("/"), [part for part in pattern.split("/") if part]))


def _below(tree: _Tree, path: str, parts: Sequence[str]) -> Iterator[str]:
    if not parts:
        if tree.is_file(path):
            yield path
        return
    part, *rest = parts
    if not _WILDCARD.search(part):
        yield from _below(tree, posixpath.join(path, part), rest)
        return
    if part == "**":
        yield from _below(tree, path, rest or ["*"])
        rest = list(parts)
    for name in tree.names_in(path):
        is_hidden = name == _FILE_SYSTEM_S_OWN or (name.startswith(".") and not part.startswith("."))
        if not is_hidden and fnmatch.fnmatchcase(name, part):
            yield from _below(tree, posixpath.join(path, name), rest)


class _Disk:
    def names_in(self, path: str) -> Iterable[str]:
        return os.listdir(path or ".") if stat.S_ISDIR(self._mode(path or ".")) else ()

    def is_file(self, path: str) -> bool:
        return stat.S_ISREG(self._mode(path))

    def _mode(self, path: str) -> int:
        """0 if there is no such name. A link on the way that leads nowhere is an error."""
        try:
            return os.stat(path).st_mode
        except (FileNotFoundError, NotADirectoryError):
            if os.path.islink(path):
                raise
        if folder := os.path.dirname(path):
            self._mode(folder)
        return 0


class _Keys:
    def __init__(self, keys: Iterable[str]) -> None:
        self._keys, self._folders = set(keys), dict[str, set[str]]()
        for path in self._keys:
            while path:
                path, _, name = path.rpartition("/")
                self._folders.setdefault(path, set()).add(name)

    def names_in(self, path: str) -> Iterable[str]:
        return self._folders.get(path, ())

    def is_file(self, path: str) -> bool:
        return path in self._keys
