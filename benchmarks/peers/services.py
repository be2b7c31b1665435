"""The peers' services: the store for torchrun's rendezvous, and torchft's lighthouse."""

import signal
import sys

from torch.distributed import TCPStore

_HEARTBEAT_TIMEOUT_MS = 1000
"""Milliseconds after which torchft drops a silent group. The default would add 5 s to each crash."""


def serve(kind: str, address: str, port: int, least_groups: float = 1, join_seconds: float = 0) -> object:
    if kind == "store":
        return TCPStore(address, port, is_master=True, wait_for_workers=False)
    from torchft.coordination import LighthouseServer

    return LighthouseServer(
        f"{address}:{port}",
        int(least_groups),
        round(1000 * join_seconds),
        quorum_tick_ms=20,
        heartbeat_timeout_ms=_HEARTBEAT_TIMEOUT_MS,
    )


if __name__ == "__main__":
    server = serve(sys.argv[1], sys.argv[2], int(sys.argv[3]), *map(float, sys.argv[4:]))
    signal.pause()
