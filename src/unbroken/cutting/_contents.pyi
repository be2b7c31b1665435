from typing import Any

def contents(thing: Any, skipped: str, /) -> tuple[Any, ...]:
    """The objects that it holds, without a dictionary's entry under this very key."""

def differing(
    things: list[Any], held: list[tuple[Any, ...]], stop: int, skipped: str, versions: bytearray, /
) -> list[int]:
    """The positions below `stop` at which a thing's `contents` are not the objects in `held`.

    `versions` has 8 bytes for each thing, at first zeros, in which it notes how to tell that more quickly.
    """
