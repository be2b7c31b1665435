from collections.abc import Callable

def announce(gate: int, records: dict[str, bytes], in_full: Callable[[str], None], name: str, /) -> None:
    """Copies the name's record to the watchdog's page if the `_Gate` at this address is open, or calls `in_full`."""
