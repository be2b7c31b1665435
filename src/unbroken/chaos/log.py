"""The fault log: what really struck, and when."""

from collections.abc import Iterable

import msgspec

from unbroken.chaos.faults import Direction, Kind

FAULT_LOG = "chaos/faults.jsonl"
"""Its path within the run's directory."""


class Strike(msgspec.Struct, frozen=True, tag_field="event", tag="fault", omit_defaults=True):
    time: float
    """Unix seconds, read just after it took hold."""
    kind: Kind
    hosts: tuple[int, ...]
    until: float | None = None
    """When it ended, or the hosts were started again. None while it lasts."""
    workers: tuple[str, ...] = ()
    """Those of the hosts' workers that were in the layout."""
    coordinator: bool = False
    """Whether the coordinator was on one of the hosts."""
    direction: Direction = "both"
    peers: tuple[int, ...] = ()

    @property
    def disables(self) -> bool:
        """Whether the hosts can do nothing for the run while it lasts."""
        return self.kind not in ("slow", "join") and not self.peers

    def covers(self, time: float) -> bool:
        return self.time <= time and (self.until is None or time < self.until)


def encode_log(strikes: Iterable[Strike]) -> bytes:
    return msgspec.json.Encoder().encode_lines(list(strikes))


def decode_log(data: bytes) -> list[Strike]:
    return msgspec.json.Decoder(Strike).decode_lines(data)
