"""The peers' services: the store for torchrun's rendezvous, and torchft's lighthouse."""

import signal
import sys

from torch.distributed import TCPStore

_HEARTBEAT_TIMEOUT_MS = 1000
"""Milliseconds after which torchft drops a silent group. The default would add 5 s to each crash."""
_JOIN_TIMEOUT_MS = 5000
"""Milliseconds that a quorum waits for a live but late group. With 1 s, healthy groups were often left out."""


def serve(kind: str, address: str, port: int, least_groups: int = 1) -> object:
    if kind == "store":
        return TCPStore(address, port, is_master=True, wait_for_workers=False)
    from torchft.coordination import LighthouseServer

    return LighthouseServer(
        f"{address}:{port}",
        least_groups,
        _JOIN_TIMEOUT_MS,
        quorum_tick_ms=20,
        heartbeat_timeout_ms=_HEARTBEAT_TIMEOUT_MS,
    )


if __name__ == "__main__":
    server = serve(sys.argv[1], sys.argv[2], *map(int, sys.argv[3:]))
    signal.pause()
