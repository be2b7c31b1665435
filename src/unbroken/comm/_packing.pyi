from typing import Any

def pack(values: Any, size: int, out: Any, /) -> int:
    """Packs elements of `size` bytes into `out`, and returns how many of its bytes it has used."""

def unpack(packed: Any, size: int, out: Any, addend: Any | None, /) -> bool:
    """Fills `out` with the elements, plus the int64 `addend`. False, with `out` untouched, if `packed` is malformed."""
