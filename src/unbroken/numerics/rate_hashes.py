"""The running hash of a job's learning rates: for each step, one number that covers all rates up to that step."""

import struct
from collections.abc import Iterable, Mapping, Sequence
from itertools import product
from typing import Any

import msgspec

from unbroken.numerics.digests import keyed

WIDTH = 4
"""Bytes per step."""
_MODULUS = 1 << 8 * WIDTH
SCHEDULED = ("lr", "momentum", "betas", "weight_decay")
"""The settings of a parameter group that count as its rates."""


class RateHashes(msgspec.Struct, frozen=True):
    """The hash after step N is the sum, over the steps n up to N, of 2n - 1 times the hash of step n's rates.

    So a job without a schedule needs no table, and has the hashes of a `learning_rate` that gives its one rate.
    """

    table: bytes = b""
    """For the steps after those `skipped`, in little-endian order. It may end before the job does."""
    constant: int | None = None
    """The hash of every step's rates, if the job has no schedule."""
    owners: tuple[str, ...] = ()
    """With an `lr_scheduler`, the layer states whose `settings_hash` add up to the hash of a step's rates."""

    skipped: int = 0
    is_random: bool = False
    """Whether the schedule draws at random. A step without `rates_from` then has the hash of other draws."""
    corners: dict[str, tuple[bytes, ...]] = {}
    """The `corner_values` that the table had for each of the `owners`. The job may choose a rate by them."""
    last: tuple[tuple[int, int], ...] = ()
    """For `learning_rate`, or each of the `owners`: its own running hash at the table's end, and that step's hash."""

    @property
    def end(self) -> int:
        """The table's last step."""
        return self.skipped + len(self.table) // WIDTH

    def after(self, step: int) -> int:
        """0 if it is not known."""
        if self.constant is not None:
            return _MODULUS + self.constant * step * step % _MODULUS
        entry = self._entries(step, step) if step > self.skipped else b""
        return _MODULUS + int.from_bytes(entry, "little") if entry else 0

    def has_ended(self, step: int) -> bool:
        """Whether `step` is the table's last, or beyond it."""
        return 0 < self.end <= step

    def first_difference(self, other: "RateHashes") -> int | None:
        """The first step that both know, and at which their rates differ."""
        first, last = max(self.skipped, other.skipped) + 1, min(self.end, other.end)
        if self.table and other.table and self._entries(first, last) == other._entries(first, last):
            return None  # The usual case, and far quicker.
        steps = range(first, max(self.end, other.end, 1) + 1)
        return next((step for step in steps if len({self.after(step), other.after(step)} - {0}) > 1), None)

    def _entries(self, first: int, last: int) -> bytes:
        return self.table[WIDTH * (first - 1 - self.skipped) : WIDTH * max(last - self.skipped, 0)]


class RateShare(msgspec.Struct, frozen=True):
    """What one worker knows of a step's rates, from the end of its table on. It holds only some of the schedulers."""

    before: int
    """The running hash up to the previous step. 0 if it is not known."""
    terms: tuple[int | None, ...]
    """The hash of `learning_rate`, or the `trial_settings` of each of the `owners`."""
    earlier: tuple[int | None, ...] = ()
    """For each of the `terms`, the running hash of the worker's own schedule up to the previous step."""


def next_hash(before: int, step: int, term: int) -> int:
    return (before + (2 * step - 1) * term) % _MODULUS


def earlier_hashes(shares: Iterable[RateShare]) -> set[int]:
    """The running hashes up to the previous step, by the workers' own schedules. Several if those differ."""
    schedules = [{*hashes} - {None} for hashes in zip(*filter(None, (s.earlier for s in shares)), strict=False)]
    return {_MODULUS + sum(filter(None, choice)) % _MODULUS for choice in product(*schedules) if choice}


def carried_hash(step: int, shares: Sequence[RateShare], from_table: int, before: int = 0) -> int:
    """The running hash after `step`, from the workers' shares. 0 if they do not know it between them.

    A resume compares it with a longer table. So the hash is carried on only if it agrees with the table's last entry.
    """
    terms = [{*term} - {None} for term in zip(*(share.terms for share in shares), strict=False)]
    before = max([before, *(share.before for share in shares)])
    if not (before and terms) or any(len(term) != 1 for term in terms):
        return 0
    hashed = _MODULUS + next_hash(before, step, sum(term.pop() or 0 for term in terms))
    return hashed if from_table in (hashed, 0) else 0


class CarriedRates:
    """The running hashes of the steps that one process has applied, from the last entry of its table on."""

    def __init__(self) -> None:
        self._hashes = bytearray()  # All are kept, since a run may repeat steps.

    def before(self, known: RateHashes, step: int) -> int:
        """The running hash up to the previous step. 0 if it is not known."""
        if (start := WIDTH * (step - 1 - known.end)) < 0:
            return known.after(step - 1) if step > 1 else _MODULUS
        hashed = int.from_bytes(self._hashes[start : start + WIDTH], "little")
        return hashed and _MODULUS + hashed

    def applied(self, known: RateHashes, step: int, hashed: int) -> None:
        if hashed and (start := WIDTH * (step - known.end)) >= 0:
            self._hashes += bytes(max(start - len(self._hashes), 0))
            self._hashes[start : start + WIDTH] = (hashed % _MODULUS).to_bytes(WIDTH, "little")


def scheduled_settings(groups: Iterable[Mapping[str, Any]]) -> list[list[Any]]:
    """Of an optimizer's parameter groups. Some schedulers also change the momentum or the weight decay."""
    values = [map(group.get, SCHEDULED) for group in groups]
    return [[v.tolist() if v is not None and type(v).__name__ == "Tensor" else v for v in own] for own in values]


def settings_hash(groups: Iterable[Mapping[str, Any]]) -> int:
    return keyed(repr(scheduled_settings(groups))) >> 32


def rate_hash(rate: float) -> int:
    """The same as in preflight/checks/all_rates.py, which hashes many rates at once."""
    bits = int.from_bytes(struct.pack("<d", rate), "little")
    return ((bits ^ bits >> 32) * 0x9E3779B97F4A7C15 >> 32) % _MODULUS
