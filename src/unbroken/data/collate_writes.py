"""Remembers which of a data set's own dictionaries, lists and objects `collate` has written into.

Such an example no longer shows what was read. So a process pins a stored example only until `collate` changes it.
"""

import sys
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager

from torch import Tensor

from unbroken.data.example_hashes import ExampleHash, hash_of_arrays

_FEW = 64


class CollateWrites:
    def __init__(self) -> None:
        self._changed: dict[int, object] = {}
        """By `id`, since one container may be several examples, also of a held-out set."""
        self._purge_at = _FEW

    def __bool__(self) -> bool:
        return bool(self._changed)

    def has_changed(self, example: object) -> bool:
        return any(id(container) in self._changed for container in containers_of(example))

    @contextmanager
    def collating(self, examples: Sequence[object]) -> Iterator[None]:
        """For `Model.collating`."""
        before = [(example, _hashes(example)) for example in examples if not self.has_changed(example)]
        try:
            yield
        finally:
            for example, contents in before:
                if _hashes(example) != contents:
                    self._changed.update((id(container), container) for container in containers_of(example))
            if len(self._changed) > self._purge_at:
                self._forget_dropped()

    def _forget_dropped(self) -> None:
        """A data set may keep only its latest examples. The dictionary and the call each hold one reference."""
        self._changed = {key: self._changed[key] for key in self._changed if sys.getrefcount(self._changed[key]) > 2}
        self._purge_at = 2 * len(self._changed) + _FEW


def _hashes(example: object) -> tuple[int, int]:
    return ExampleHash(example).contents, hash_of_arrays(example)


def containers_of(example: object, is_whole: bool = True) -> Iterator[object]:
    """The dictionary, list or object that it is, or the dictionaries and lists in its tuple."""
    is_an_object = is_whole and hasattr(example, "__dict__") and not isinstance(example, Tensor)
    if isinstance(example, tuple):
        for part in example:
            yield from containers_of(part, is_whole=False)
    elif isinstance(example, Mapping | list) or is_an_object:
        yield example
