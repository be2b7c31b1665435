from typing import Any

def add(cells: Any, values: Any, scale: float, /) -> float:
    """Adds round(values * scale) to int64 cells, and returns the largest magnitude among the values."""
