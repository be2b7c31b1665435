"""Decides whether a job is still the one that a run has pinned. Only `steps`, the data and the `Future` may move."""

from collections.abc import Iterator
from typing import Literal, NamedTuple

import msgspec

from unbroken.job import way_on
from unbroken.numerics.future import Future, Part, replaced_parts

Kind = Literal["argument", "module", "file", "library"]
Constants = dict[str, dict[str, str]]
"""By a phrase such as "a weight that the loss holds": the hash of each such thing, with a few words about it.

Messages leave out what follows a comma in the phrase.
"""
BARE_LOSS = "the loss without its metrics"
"""One of `JobTexts.parts` and `Inputs.settings`. It stands for the loss's others if the metrics have been edited."""
_WHOLE_LOSS = {"the loss", "a function that the loss calls"}
DEEPER = ", deeper"
"""Ends the name of a part's second hash, which replaces the first in a run that has stored both."""
_FIXED: dict[Part, str] = {
    "lr_scheduler": (
        "lr_scheduler has changed. A resume can only replace one of PyTorch's schedulers by another, or a class of "
        "your own by another, and only if it does no more than set the rates, and the optimizer does not set them"
    ),
    "weights": "the weights of a Mixture have changed, but that Mixture is not the job's `dataset` itself",
}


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
    stricter: "Text | None" = None
    """As version 0.3.0 pinned it, if that differs: with a file's formatting, say, or a loss's metrics."""
    metrics: str = ""
    """The hash of what the loss's metrics use in it and `essence` leaves out, or ""."""
    parsed: "Text | None" = None
    """A YAML file as its parser sees it. Earlier versions did not pin that."""
    freer: "Text | None" = None
    """Without what only sets the job's `Future`, if that differs."""


class Inputs(msgspec.Struct, frozen=True):
    """What the job reads beside its texts and its data."""

    variables: dict[str, str]
    """`hash_variables` of all that were looked up. One may only set up a log, so it counts if a setting moves too."""
    variables_of_steps: dict[str, str]
    """The same for those that the job's code reads in a pass or an update, which leave no such trace."""
    constants: Constants
    settings: dict[str, str] = {}
    """Like `JobTexts.parts`, but without a start time or a process id that a log may hold."""
    unpinned: tuple[str, ...] = ()
    """`Job.unpinned`."""
    only_logged: tuple[str, ...] = ()
    """The variables that the passes are seen to read only to print or to sleep."""


class JobTexts(msgspec.Struct, frozen=True):
    texts: dict[str, Text] = {}
    """By their names in messages."""
    steps: int = 0
    parts: dict[str, str] = {}
    """For each layer, the loss, `collate` and `optimizer`: the hash of the settings that it holds."""
    inputs: Inputs | None = None
    """None in the pin of a version that had none."""
    future: Future | None = None
    """Likewise. Such a pin has no `Text.freer` either."""

    def is_outdated_by(self, here: "JobTexts") -> bool:
        """Whether a job that has been accepted has more to pin, another future, or a loss with other metrics."""
        if here.future and (not self.future or replaced_parts(self.future, here.future)):
            return True
        lacks_parsed = any(text.parsed and not self.texts.get(name, text).parsed for name, text in here.texts.items())
        return self.has_other_metrics_than(here) or bool(here.inputs and not self.inputs) or lacks_parsed

    def has_other_metrics_than(self, here: "JobTexts") -> bool:
        return self.metrics != here.metrics

    @property
    def metrics(self) -> str:
        """A step sums each metric over all workers, so this must be the same throughout a launch."""
        return " ".join(sorted({text.metrics for text in self.texts.values()} - {""}))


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

    def comparable(self) -> "_Pair":
        """Versions differ in what they leave out of a text. The stricter forms then show that it is unedited."""
        if self.was.parsed and self.now.parsed:
            return self._replace(was=self.was.parsed, now=self.now.parsed)
        was, now = self.was.stricter or self.was, self.now.stricter or self.now
        is_cut_otherwise = was.shape == now.shape and self.was.shape != self.now.shape
        is_unedited = (was.essence, was.shape, was.numbers) == (now.essence, now.shape, now.numbers)
        return self._replace(was=was, now=now) if is_cut_otherwise or is_unedited else self

    def describe(self) -> str:
        if self.now.kind == "module":
            return f"the code of {self.name} has changed"
        if self.now.kind == "file":
            return f"{self.name}, which job() reads, has changed. If no step depends on it, name it in `unpinned_files`"
        return f"{self.name} is {self.was.shown} in the run and {self.now.shown} here"


def compare(run: JobTexts, here: JobTexts) -> Changes:
    """A new `Future` passes here. The caller must see to it that the steps so far stay the same."""
    changes = _compare(run, here, has_new_future=False)
    if not (changes.refused and run.future and here.future):
        return changes
    changes = _compare(_freer(run), _freer(here), has_new_future=True)
    fixed = [part for part in here.future.differences(run.future) if not here.future.may_replace(run.future, part)]
    return Changes(changes.refused or [_FIXED[part] for part in fixed], changes.may_reach_the_data)


def _freer(job: JobTexts) -> JobTexts:
    return msgspec.structs.replace(job, texts={name: text.freer or text for name, text in job.texts.items()})


def _compare(run: JobTexts, here: JobTexts, has_new_future: bool) -> Changes:
    """Paths may differ. So may a single number if `steps` has moved, since that number is then what has moved it."""
    texts = here.texts
    if here.inputs and not run.inputs:
        texts = {name: text.stricter or text for name, text in texts.items()}
    pairs, has_other_files = _paired(run.texts, texts)
    edited = [pair for pair in pairs if pair.was.essence != pair.now.essence]
    other_inputs = list(dict.fromkeys(_other_inputs(run.inputs, here.inputs)))
    moved = _moved_variables(run.inputs, here.inputs)
    if not (edited or has_other_files or moved or other_inputs or has_new_future):
        return Changes([])
    # One file has two names if both job() and a builder read it.
    distinct = {pair._replace(name="") if pair.now.kind == "file" else pair for pair in pairs}
    only_steps_moved = run.steps != here.steps and sum(pair.changed_numbers for pair in distinct) == 1
    only_steps_moved &= not any(map(_is_reshaped, pairs))
    if refused := [pair for pair in edited if _is_reshaped(pair) or (pair.changed_numbers and not only_steps_moved)]:
        return Changes([pair.describe() for pair in refused])
    if other_inputs:
        return Changes(other_inputs)
    was, now = run.parts, here.parts
    if run.inputs and here.inputs and not (edited or has_other_files):
        was, now = run.inputs.settings, here.inputs.settings
    differing = [name for name, hashed in was.items() if now.get(name, hashed) != hashed and name + DEEPER not in was]
    parts = [name.removesuffix(DEEPER) for name in differing]
    if BARE_LOSS in was and run.has_other_metrics_than(here):  # Either form of the loss may then vouch for it.
        excused = {BARE_LOSS} if _WHOLE_LOSS.isdisjoint(parts) else _WHOLE_LOSS
        parts = [part for part in parts if part not in excused]
    if parts:
        cause = "job() reads other files" if has_other_files else "the job has changed"
        cause = edited[0].describe() if edited else moved or cause
        return Changes([f"{parts[0]} has other settings, and {cause}"])
    return Changes([], may_reach_the_data=True)


def _other_inputs(run: Inputs | None, here: Inputs | None) -> Iterator[str]:
    """Clauses for an error message. One side may have filled a cache, so only a constant in place of another counts."""
    if not (run and here):
        return
    for name in run.variables_of_steps | here.variables_of_steps:
        was, now = (one.variables_of_steps.get(name, one.variables.get(name, "")) for one in (run, here))
        if was != now and name not in here.only_logged and f"${name}" not in here.unpinned:
            remedy = _remedy(here, [name])
            yield f"the environment variable {name}, which the job reads in its steps, has changed{remedy}"
    for kind, constants in here.constants.items():
        pinned = run.constants.get(kind, {})
        if pinned.keys() - constants.keys() and (new := constants.keys() - pinned.keys()):
            remedy = ". If no step depends on it, name it in `unpinned_files`" * kind.startswith("a file")
            yield f"{kind.partition(',')[0]} ({constants[min(new)]}) has other contents than the run began with{remedy}"


def _moved_variables(run: Inputs | None, here: Inputs | None) -> str:
    """A clause for an error message, or ""."""
    if not (run and here):
        return ""
    moved = (name for name, hashed in run.variables.items() if here.variables.get(name, hashed) != hashed)
    names = [name for name in moved if f"${name}" not in here.unpinned]
    return f"the environment variable {' or '.join(names)} has changed{_remedy(here, names)}" if names else ""


def _remedy(here: Inputs, variables: list[str]) -> str:
    return f". If no step depends on it, {way_on('unpinned', [*here.unpinned, *(f'${name}' for name in variables)])}"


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
    return [pair.comparable() for pair in pairs], len(gone) != len(new)


def _files_only_in(texts: dict[str, Text], others: dict[str, Text]) -> list[str]:
    return [name for name, text in texts.items() if text.kind == "file" and name not in others]
