"""The running hash of a job's learning rates: for each step, one number that covers all rates up to that step."""

import struct

import msgspec

WIDTH = 4
"""Bytes per step."""
_MODULUS = 1 << 8 * WIDTH


class RateHashes(msgspec.Struct, frozen=True):
    """The hash after step N is the sum, over the steps n up to N, of 2n - 1 times the hash of step n's rates.

    So a job without a schedule needs no table, and has the hashes of a `learning_rate` that gives its one rate.
    """

    table: bytes = b""
    """For step 1 and on, in little-endian order. It may end before the job does."""
    constant: int | None = None
    """The hash of every step's rates, if the job has no schedule."""

    def after(self, step: int) -> int:
        """0 if it is not known."""
        if self.constant is not None:
            return _MODULUS + self.constant * step * step % _MODULUS
        entry = self.table[WIDTH * (step - 1) : WIDTH * step]
        return _MODULUS + int.from_bytes(entry, "little") if entry else 0

    def first_difference(self, other: "RateHashes") -> int | None:
        """The first step that both know, and at which their rates differ."""
        steps = range(1, max(len(self.table), len(other.table), WIDTH) // WIDTH + 1)
        if self.table and other.table and (self.table.startswith(other.table) or other.table.startswith(self.table)):
            return None  # The usual case, and far quicker.
        return next((step for step in steps if len({self.after(step), other.after(step)} - {0}) > 1), None)


class CarriedRates:
    """Carries the running hash of `learning_rate` on from the end of the table, through the steps of one process."""

    def __init__(self) -> None:
        self._beyond = bytearray()  # The table's continuation. All of it is kept, since a run may repeat steps.

    def after(self, known: RateHashes, step: int, rate: float | None) -> int:
        """`rate` is the one that `step` uses. 0 if the hash is not known, as after a step that this process missed."""
        start = WIDTH * (step - 1) - len(known.table)
        if rate is None or not known.table or not 0 <= start <= len(self._beyond):
            return known.after(step)
        before = int.from_bytes(self._beyond[start - WIDTH : start] if start else known.table[-WIDTH:], "little")
        hashed = (before + (2 * step - 1) * _hash_of(rate)) % _MODULUS
        self._beyond[start : start + WIDTH] = hashed.to_bytes(WIDTH, "little")
        return _MODULUS + hashed


def _hash_of(rate: float) -> int:
    """The same as in preflight/checks/all_rates.py, which hashes many rates at once."""
    bits = int.from_bytes(struct.pack("<d", rate), "little")
    return ((bits ^ bits >> 32) * 0x9E3779B97F4A7C15 >> 32) % _MODULUS
