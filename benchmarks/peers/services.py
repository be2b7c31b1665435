"""What the peers need beside their workers: a store at which torchrun's agents meet, and torchft's lighthouse."""

import signal
import sys

from torch.distributed import TCPStore

_QUIET_MS = 1000
"""After which a silent group is dropped. The default of 5 s would be added to the cost of each crash."""
_JOIN_MS = 5000
"""How long a quorum waits for a group that is alive but late. With 1 s, healthy groups were often left out."""


def serve(kind: str, address: str, port: int, least_groups: int = 1) -> object:
    if kind == "store":
        return TCPStore(address, port, is_master=True, wait_for_workers=False)
    from torchft.coordination import LighthouseServer

    return LighthouseServer(
        f"{address}:{port}", least_groups, _JOIN_MS, quorum_tick_ms=20, heartbeat_timeout_ms=_QUIET_MS
    )


if __name__ == "__main__":
    server = serve(sys.argv[1], sys.argv[2], *map(int, sys.argv[3:]))
    signal.pause()
