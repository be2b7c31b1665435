from typing import Any

def add(target: int, values: int, /) -> float:
    """Rounds the float32 values at one address into the `fused._Target` at another. Returns their largest magnitude."""

def add_all(pairs: list[Any], refused: list[Any], not_finite: list[Any], /) -> None:
    """`add` for pairs of a `FusedSum` and a gradient. It appends to the other lists the pairs that belong there."""

def add_rows(target: int, values: int, rows: int, count: int, width: int, /) -> bool:
    """Adds the `count` rows of a matrix whose int64 numbers are at `rows`. Returns whether they were finite."""

def float32_address(tensor: object, count: int, /) -> int:
    """The address of a tensor of `count` contiguous float32 values in host memory, or 0 for any other tensor."""

def is_known_finite(tensor: object, /) -> bool:
    """Whether this is such a tensor, and all its values are finite."""

def checksum_of_totals(totals: int, rounded: int, count: int, start: int, /) -> int:
    """`gradient_sum.checksum_of_totals`, for the `count` values at two addresses."""

def scale_totals(out: int, totals: int, count: int, wide: bool, scale: float, /) -> None:
    """Writes float32(float32(total) * scale), multiplied as float64. Totals are int64 if `wide`, or else float32."""

def square_totals(out: int, totals: int, count: int, wide: bool, /) -> None:
    """Writes the square of float32(total) as float64."""

def reseed_mt19937(state: int, seed: int, /) -> bool:
    """Seeds the generator at this address with the seed's low 32 bits, unless it was used since it was last seeded."""
