def add(target: int, values: int, /) -> float:
    """Rounds the float32 values at one address into the `fused._Target` at another. Returns their largest magnitude."""

def add_all(addresses: list[int], /) -> bool:
    """`add` for pairs of addresses: a `fused._Target` and its values. Returns whether all values were finite."""

def add_rows(target: int, values: int, rows: int, count: int, width: int, /) -> bool:
    """`add_all` for one matrix, of which `values` has only the `count` rows whose int64 numbers are at `rows`."""

def all_finite(address: int, count: int, /) -> bool:
    """Whether the `count` float32 values at this address are all finite."""

def checksum_of_totals(totals: int, rounded: int, count: int, start: int, /) -> int:
    """`gradient_sum.checksum_of_totals`, for the `count` values at two addresses."""

def scale_totals(out: int, totals: int, count: int, wide: bool, scale: float, /) -> None:
    """Writes float32(float32(total) * scale), multiplied as float64. Totals are int64 if `wide`, or else float32."""

def square_totals(out: int, totals: int, count: int, wide: bool, /) -> None:
    """Writes the square of float32(total) as float64."""

def reseed_mt19937(state: int, seed: int, /) -> bool:
    """Seeds the generator at this address with the seed's low 32 bits, unless it was used since it was last seeded."""
