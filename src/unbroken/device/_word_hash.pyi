from typing import Any

def sum_of_words(data: Any, first: int, /) -> int:
    """As in word_hash.py."""
