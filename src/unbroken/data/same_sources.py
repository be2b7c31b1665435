"""Tells which of a fork's sources is which of its ancestors', and refuses the fork where it would have to guess.

A source is an earlier one if it has all of that one's sampled examples, at the same indices or moved by new examples.
Any other source is new only if no earlier one is left over. Otherwise the user says what it is, with `--sources`.
"""

import os
from bisect import bisect_left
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
MOST_PARTS = 512
"""A source of more parts is known only by the names of its files, or if it has grown at one end."""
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
    parts: Sequence[Sequence[int]]
    """For each of those, the lengths of the shards or data sets that it is put together from."""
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
        self._take_one_to_one(self._grown(keeps_its_number=True))
        self._take_one_to_one(self._grown(keeps_its_number=False))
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
        added = self._growth(number, other)
        if added is None:
            added = _at(earlier_size, size - earlier_size)
            has_some = self._has_any_sample(number, other) or self._alignments(number, other)
            if added and has_some and not self._has_samples(number, self.earlier[other].known_examples, added):
                raise Refused(
                    f"--sources: source {number} has examples of the earlier source {other}, but the new ones are not "
                    f"all at its end. Put them there, or read it as new data with `--sources {number}=new`."
                )
        self.matches[number] = Match(other, added)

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
                    if self._growth(number, other) is not None:
                        yield number, Match(other)

    def _grown(self, keeps_its_number: bool) -> Iterable[tuple[int, Match]]:
        """Most keep their numbers, which spares comparing each with each."""
        left_over = set(self.left_over())
        for number in self._open():
            for other in left_over & {number} if keeps_its_number else left_over:
                if self.own[number].order.size > self.earlier[other].order.size:
                    added = self._growth(number, other)
                    if added is not None:
                        yield number, Match(other, added)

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

    def _growth(self, number: int, other: int) -> Added | None:
        """Where the new examples are. None unless the samples show that the rest are the earlier source's."""
        own, earlier = self.own[number], self.earlier[other]
        count, ways = own.order.size - earlier.order.size, _ways_by_name(earlier, own)
        if ways is None and not count:
            ways = [()]
        elif ways is None:
            # Without a sample near its end, new examples in the middle would pass for ones that follow it.
            ways = [_at(earlier.order.size, count), _at(0, count)] if _is_sampled_to_its_end(earlier) else []
            alignments = self._alignments(number, other)
            ways += alignments if len(alignments) == 1 else []
        samples = earlier.known_examples
        return next((added for added in ways if samples and self._has_samples(number, samples, added)), None)

    def _alignments(self, number: int, other: int) -> list[Added]:
        """Up to two ways to leave out whole parts of the fork's source, so that the rest has the earlier's samples."""
        size, samples = self.earlier[other].order.size, self.earlier[other].known_examples
        count = self.own[number].order.size - size
        if not samples or not 1 < len(self.parts[number]) <= MOST_PARTS:
            return []
        start, ways = 0, dict[int, list[Added]]({0: [()]})  # By how many examples the parts so far have added.
        for length in self.parts[number]:
            further = defaultdict[int, list[Added]](list)
            for total, found in ways.items():
                index = start - total
                within = samples[bisect_left(samples, (index,)) : bisect_left(samples, (index + length,))]
                if index + length <= size and self._has_samples(number, within, _at(0, total)):
                    further[total] += found
                if total + length <= count:
                    further[total + length] += [(*added, (index, total + length)) for added in found]
            if len(further) > MOST_PARTS:  # The samples are too few to tell.
                return []
            start, ways = start + length, {total: found[:2] for total, found in further.items()}
        return ways.get(count, [])

    def _has_samples(self, number: int, samples: Iterable[tuple[int, str]], added: Added) -> bool:
        moved = CarriedEpoch(self.own[number].order, 0, 0, added).moved
        return all(self.hashes(number, moved(index), index).whole.startswith(hashed) for index, hashed in samples)

    # What they leave open.

    def _could_be(self, number: int, other: int) -> bool:
        """Whether the fork's source could be this one, which is left over, and would then be read otherwise."""
        own, earlier = self.own[number], self.earlier[other]
        has_its_length = own.order.size == earlier.order.size
        if match := self.matches.get(number):  # A source that came later may have been this one with a transform.
            is_in_doubt = match.earlier >= self.of_parent and not self.earlier[match.earlier].is_distinct
            return is_in_doubt and other < match.earlier and has_its_length
        # No sample can show that data is new: it may be the same text in longer windows, or have grown at both ends.
        as_if_new = self.lone_place, own.order.seed, None
        is_read_alike = (earlier.order.offset, earlier.order.seed, earlier.order.carried) == as_if_new
        has_other_shards = own.files != earlier.files and not set(own.files).isdisjoint(earlier.files)
        return has_other_shards or not (has_its_length and is_read_alike)

    def _has_any_sample(self, number: int, other: int) -> bool:
        """As far from the start as it was, or from the end."""
        own, earlier = self.own[number], self.earlier[other]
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


def _ways_by_name(earlier: Source, own: Source) -> list[Added] | None:
    """If the two have names of files in common, those alone decide where the new examples may be. Otherwise None."""
    for name_of in (str, os.path.basename):
        sizes = {name_of(path): size for path, size in earlier.files}
        if len(sizes) == len(earlier.files) and any(name_of(path) in sizes for path, _ in own.files):
            added = _added_among(sizes, [(name_of(path), size) for path, size in own.files])
            return [] if added is None else [added]
    return None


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
