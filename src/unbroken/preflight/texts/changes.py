"""Decides whether a job is still the one that a run has pinned. Only `steps` may move, and so may the data."""

from typing import Literal, NamedTuple

import msgspec

Kind = Literal["argument", "module", "file", "library"]


class Text(msgspec.Struct, frozen=True):
    """An argument of `job()`, one of the job's modules, a file of settings, or the version of a library."""

    kind: Kind
    essence: str
    """The hash of all in it that can change a step."""
    shape: str
    """The hash of that and of what sets `steps`, with blanks for the numbers and the strings."""
    numbers: tuple[str, ...] = ()
    shown: str = ""
    """The value, if a message may show it."""
    strings: tuple[tuple[str, bool], ...] = ()
    """Each string's hash, and whether it is a path. That depends on the disk, so it counts only if the hash differs."""


class JobTexts(msgspec.Struct, frozen=True):
    texts: dict[str, Text] = {}
    """By their names in messages."""
    steps: int = 0
    parts: dict[str, str] = {}
    """For each layer, the loss, `collate` and `optimizer`: the hash of the settings that it holds."""


class Changes(NamedTuple):
    refused: list[str]
    """Clauses for an error message."""
    may_reach_the_data: bool = False
    """Whether an accepted change may have given the data set other settings or files."""


class _Pair(NamedTuple):
    name: str
    was: Text
    now: Text

    @property
    def changed_numbers(self) -> int:
        return sum(old != new for old, new in zip(self.was.numbers, self.now.numbers, strict=False))

    @property
    def has_other_words(self) -> bool:
        """Whether a string has changed, other than from one path to another."""
        strings = zip(self.was.strings, self.now.strings, strict=False)
        return any(old != new and not (was_path and is_path) for (old, was_path), (new, is_path) in strings)

    def describe(self) -> str:
        if self.now.kind == "module":
            return f"the code of {self.name} has changed"
        if self.now.kind == "file":
            return f"{self.name}, which job() reads, has changed. If no step depends on it, name it in `unpinned_files`"
        return f"{self.name} is {self.was.shown} in the run and {self.now.shown} here"


def compare(run: JobTexts, here: JobTexts) -> Changes:
    """Paths may differ. So may a single number if `steps` has moved, since that number is then what has moved it."""
    pairs, has_other_files = _paired(run.texts, here.texts)
    edited = [pair for pair in pairs if pair.was.essence != pair.now.essence]
    if not (edited or has_other_files):
        return Changes([])
    # One file has two names if both job() and a builder read it.
    distinct = {pair._replace(name="") if pair.now.kind == "file" else pair for pair in pairs}
    only_steps_moved = run.steps != here.steps and sum(pair.changed_numbers for pair in distinct) == 1
    only_steps_moved &= not any(map(_is_reshaped, pairs))
    if refused := [pair for pair in edited if _is_reshaped(pair) or (pair.changed_numbers and not only_steps_moved)]:
        return Changes([pair.describe() for pair in refused])
    for part, hashed in run.parts.items():
        if here.parts.get(part, hashed) != hashed:
            cause = edited[0].describe() if edited else "job() reads other files"
            return Changes([f"{part} has other settings, and {cause}"])
    return Changes([], may_reach_the_data=True)


def _is_reshaped(pair: _Pair) -> bool:
    """An argument that is not set has no shape, and stands for one number."""
    if pair.was.shape and pair.now.shape:
        return pair.was.shape != pair.now.shape or pair.has_other_words
    return len(pair.was.numbers) != len(pair.now.numbers)


def _paired(run: dict[str, Text], here: dict[str, Text]) -> tuple[list[_Pair], bool]:
    """Also returns whether a file is left over. A job with a cache reads and imports less at its second load."""
    pairs, not_set = [], Text("argument", "", "", ("not set",), "not set")
    for name, text in (run | here).items():
        if text.kind == "argument" or (name in run and name in here):
            pairs.append(_Pair(name, run.get(name, not_set), here.get(name, not_set)))
    gone, new = _files_only_in(run, here), _files_only_in(here, run)
    pairs += [_Pair(name, run[old_name], here[name]) for old_name, name in zip(gone, new, strict=False)]
    return pairs, len(gone) != len(new)


def _files_only_in(texts: dict[str, Text], others: dict[str, Text]) -> list[str]:
    return [name for name, text in texts.items() if text.kind == "file" and name not in others]
