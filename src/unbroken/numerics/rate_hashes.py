"""The running hash of a job's learning rates: for each step, one number that covers all rates up to that step."""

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
