"""Tells which of a fork's sources is which of its ancestors', and refuses the fork where it would have to guess.

A source is an earlier one if it has all of that one's sampled examples, at the same indices or moved by new examples.
Any other source is new, unless it could be an earlier one that is left over. Then the user says so, with `--sources`.
"""

import os
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from unbroken.errors import Refused
from unbroken.numerics.data_order import CarriedEpoch, Source

Added = tuple[tuple[int, int], ...]
"""As in `CarriedEpoch`."""
Choices = Sequence[tuple[str, str]]
"""`InitFrom.sources`."""
_MOST_LISTED = 4


class Hashes(NamedTuple):
    whole: str = ""
    shallow: str = ""
    """As earlier versions recorded it. It leaves out the contents of objects such as images, and so proves nothing."""


class Match(NamedTuple):
    earlier: int
    """Its number among the earlier sources."""
    added: Added = ()


@dataclass
class Matcher:
    own: Sequence[Source]
    """The fork's, without samples."""
    earlier: Sequence[Source]
    """The parent's, and then those that ancestors have dropped, latest first. Each `offset` is the source's place."""
    of_parent: int
    """How many are the parent's."""
    hashes: Callable[[int, int, int], Hashes]
    """Of an example of one of the fork's sources, by its number, the example's index, and the index that it had."""
    lone_place: int | None = None
    """Where a new data set begins, if neither the parent nor the fork has a mixture."""
    matches: dict[int, Match | None] = field(default_factory=dict)
    """By the numbers of the fork's sources. None for one that the user has marked as new."""

    def match(self, choices: Choices) -> None:
        """Fills in `matches`, or raises `Refused`."""
        for key, choice in choices:
            if key:
                self._obey(int(key), choice)
        not_named = self._open()
        self._take_one_to_one(self._unchanged())
        self._take_one_to_one(self._grown())
        left_over = self.left_over()
        unclear = dict[int, int]()
        for number in not_named:
            rivals = (other for other in self._by_likeness(number, left_over) if self._could_be(number, other))
            if (rival := next(rivals, None)) is not None:
                unclear[number] = rival
        default = next((choice for key, choice in choices if not key), None)
        if unclear and default is None:
            raise Refused(self._describe(unclear))
        if default == "new":  # One that has the examples of a dropped source is then that source.
            self.matches = dict.fromkeys(unclear) | self.matches
            return
        self.matches = {number: match for number, match in self.matches.items() if number not in unclear}
        for number in unclear:
            self._obey(number, "same")

    def _obey(self, number: int, choice: str) -> None:
        other = None if choice == "new" else number if choice == "same" else int(choice)
        if number >= len(self.own) or number in self.matches:
            raise Refused(f"--sources may name each of this job's sources once: they are 0 to {len(self.own) - 1}.")
        if other is None:
            self.matches[number] = None
            return
        if other >= len(self.earlier) or other in self._taken():
            raise Refused(f"--sources: for source {number}, the parent's source {other} is missing or taken already.")
        size, earlier_size = self.own[number].order.size, self.earlier[other].order.size
        if size < earlier_size:
            raise Refused(
                f"--sources: source {number} has {size} examples and had {earlier_size}, so nothing tells which of "
                f"them were used. Put the others back, or read it as new data with `--sources {number}=new`."
            )
        ways = self._ways_to_grow(number, other)
        proven = (added for added in ways if self._has_all_samples(number, other, added))
        self.matches[number] = Match(other, next(proven, ways[0] if ways else _at(earlier_size, size - earlier_size)))

    # What the examples prove.

    def _unchanged(self) -> Iterable[tuple[int, Match]]:
        by_sample = defaultdict[tuple[int, int], dict[str, list[int]]](lambda: defaultdict(list))
        for other in self.left_over():  # There may be thousands, all of one length.
            for index, hashed in self.earlier[other].known_examples[:1]:
                by_sample[self.earlier[other].order.size, index][hashed[:8]].append(other)
        indices = defaultdict[int, list[int]](list)
        for size, index in by_sample:
            indices[size].append(index)
        for number in self._open():
            size = self.own[number].order.size
            for index in indices[size]:
                for other in by_sample[size, index].get(self.hashes(number, index, index).whole[:8], ()):
                    if self._ways_to_grow(number, other) and self._has_all_samples(number, other, ()):
                        yield number, Match(other)

    def _grown(self) -> Iterable[tuple[int, Match]]:
        # Without a sample near its end, new examples in the middle of a source would pass for ones that follow it.
        candidates = [other for other in self.left_over() if _is_sampled_to_its_end(self.earlier[other])]
        for number in self._open():
            for other in candidates:
                if self.own[number].order.size > self.earlier[other].order.size:
                    for added in self._ways_to_grow(number, other):
                        if self._has_all_samples(number, other, added):
                            yield number, Match(other, added)
                            break

    def _take_one_to_one(self, found: Iterable[tuple[int, Match]]) -> None:
        """Sources that have several samples in common are told apart only by keeping their numbers."""
        pairs = list(found)
        for number, match in pairs:
            if number == match.earlier < self.of_parent and _is_sampled_to_its_end(self.earlier[number]):
                self.matches[number] = match
        taken = self._taken()
        pairs = [pair for pair in pairs if pair[0] not in self.matches and pair[1].earlier not in taken]
        of_own, of_earlier = Counter(number for number, _ in pairs), Counter(match.earlier for _, match in pairs)
        self.matches |= {number: match for number, match in pairs if of_own[number] == of_earlier[match.earlier] == 1}

    def _ways_to_grow(self, number: int, other: int) -> list[Added]:
        """Where the new examples may be. If the two have names of files in common, those alone decide."""
        own, earlier = self.own[number], self.earlier[other]
        for name_of in (str, os.path.basename):
            sizes = {name_of(path): size for path, size in earlier.files}
            if len(sizes) == len(earlier.files) and any(name_of(path) in sizes for path, _ in own.files):
                added = _added_among(sizes, [(name_of(path), size) for path, size in own.files])
                return [] if added is None else [added]
        count = own.order.size - earlier.order.size
        return [_at(earlier.order.size, count), *([_at(0, count)] if number == other else [])]

    def _has_all_samples(self, number: int, other: int, added: Added) -> bool:
        source = self.earlier[other]
        moved = CarriedEpoch(source.order, 0, 0, added).moved
        samples = source.known_examples
        return bool(samples) and all(self.hashes(number, moved(at), at).whole.startswith(one) for at, one in samples)

    # What they leave open.

    def _could_be(self, number: int, other: int) -> bool:
        """Whether the fork's source could be this one, which is left over, and would then be read otherwise."""
        own, earlier = self.own[number], self.earlier[other]
        has_its_length = own.order.size == earlier.order.size
        if match := self.matches.get(number):  # A source that came later may have been this one with a transform.
            is_in_doubt = match.earlier >= self.of_parent and not self.earlier[match.earlier].is_distinct
            return is_in_doubt and other < match.earlier and has_its_length
        if other < self.of_parent and self.lone_place is None:
            return True
        if own.files != earlier.files and not set(own.files).isdisjoint(earlier.files):
            return True
        if has_its_length:
            as_if_new = self.lone_place, own.order.seed, None
            return (earlier.order.offset, earlier.order.seed, earlier.order.carried) != as_if_new
        shifts = 0, own.order.size - earlier.order.size
        places = ((at + shift, at, one) for at, one in earlier.known_examples for shift in shifts)
        return any(
            hashed.startswith(one)
            for index, at, one in places
            if 0 <= index < own.order.size
            for hashed in self.hashes(number, index, at)
        )

    def _by_likeness(self, number: int, others: list[int]) -> list[int]:
        size = self.own[number].order.size
        return sorted(others, key=lambda other: (self.earlier[other].order.size != size, other != number))

    def _describe(self, unclear: dict[int, int]) -> str:
        listed = list(unclear.items())[:_MOST_LISTED]
        questions = " or ".join(
            f"whether its source {number} ({self.own[number].order.size} examples) is the earlier source {other} "
            f"({self.earlier[other].order.size})"
            for number, other in listed
        )
        more = f", and likewise for {len(unclear) - len(listed)} more" if len(unclear) > len(listed) else ""
        number, other = listed[0]
        same = "same" if all(number == other for number, other in unclear.items()) else f"{number}={other}"
        return (
            f"this job's examples do not show {questions}{more}. For other data, add `--sources new`. If it is that "
            f"data in the same order, perhaps transformed or with more at its end, add `--sources {same}`, and it goes "
            "on with the examples that were not used. To choose for each, list them, as in `--sources 0=1,1=new`."
        )

    def _open(self) -> list[int]:
        return [number for number in range(len(self.own)) if number not in self.matches]

    def _taken(self) -> set[int]:
        return {match.earlier for match in self.matches.values() if match}

    def left_over(self) -> list[int]:
        return sorted(set(range(len(self.earlier))) - self._taken())


def _at(index: int, count: int) -> Added:
    return ((index, count),) if count else ()


def _is_sampled_to_its_end(source: Source) -> bool:
    """An earlier version took up to 512 random samples of a data set that is no mixture."""
    last = source.order.size - 1
    return any(index >= last - last // 256 for index, _ in source.known_examples)


def _added_among(earlier: dict[str, int], files: Sequence[tuple[str, int]]) -> Added | None:
    """None unless the `files` have all the `earlier` ones in their order, each with as many examples or more."""
    if [name for name, _ in files if name in earlier] != list(earlier):
        return None
    runs, index, total = dict[int, int](), 0, 0
    for name, size in files:
        known = earlier.get(name, 0)
        if size < known:
            return None
        index, total = index + known, total + size - known
        if size > known:
            runs[index] = total
    return tuple(runs.items())
