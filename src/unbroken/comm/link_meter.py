"""A worker's measurements of its host's link, by which coordinator/balancer/thin_links.py finds the thin ones.

The kernel does the timing, and leaves out the time in which the receiver had no room. So a worker that is short of a
core, at either end, does not make a link look thin.
"""

import math
from collections.abc import Iterable

from unbroken.comm.connections import PeerConnections
from unbroken.comm.links import Record
from unbroken.comm.messages import Flow, SpeedTest, SpeedTestResult

_LEAST_SECONDS = 0.5
"""Shorter steps are added up into one reading."""
_HELD_SHARE, _LEAST_BYTES = 0.15, 16 << 10
"""A flow is reported if the network has held it for this share of the time, unless it was little more than pings."""
_FILLER = bytes(256 << 10)


class LinkMeter:
    """Not thread-safe."""

    def __init__(self, connections: PeerConnections, deadline: float) -> None:
        self.result: SpeedTestResult | None = None
        """Of the last speed test that has ended."""
        self._connections, self._deadline = connections, deadline
        self._totals: dict[str, Flow] = {}
        self._read_at = -math.inf
        self._test: SpeedTest | None = None
        self._test_ends_at = 0.0

    def held_flows(self, peers: Iterable[str], now: float) -> dict[str, Flow]:
        """For `Vote.held_flows`."""
        seconds = now - self._read_at
        if seconds < _LEAST_SECONDS:
            return {}
        before, self._read_at = self._totals, now
        self._totals = {peer: flow for peer in peers if (flow := self._connections.flow(peer))}
        held = {}
        for peer in sorted(before.keys() & self._totals.keys()):
            flow = Flow(self._totals[peer].sent - before[peer].sent, self._totals[peer].seconds - before[peer].seconds)
            if flow.sent >= _LEAST_BYTES and flow.seconds >= _HELD_SHARE * seconds:
                held[peer] = flow
        return held

    def start(self, test: SpeedTest, headers: dict[str, bytes], now: float) -> None:
        """The filler has connections of its own, so no message waits behind it. `headers` has one for each peer."""
        self._end_test()
        self._test, self._test_ends_at = test, now + self._deadline  # It then ends with what has arrived.
        for peer, (address, size) in test.peers.items():
            self._connections.dial(_line_to(peer), address)
            self._connections.send(_line_to(peer), *[Record(headers[peer], _FILLER)] * math.ceil(size / len(_FILLER)))

    def tend(self, now: float) -> None:
        """Call it often."""
        if (test := self._test) is None:
            return
        flows = {peer: flow for peer in test.peers if (flow := self._connections.flow(_line_to(peer)))}
        has_arrived = all(peer in flows and flows[peer].sent >= size for peer, (_, size) in test.peers.items())
        if has_arrived or now > self._test_ends_at:
            self.result = SpeedTestResult(test.seq, flows)
            self._end_test()

    def _end_test(self) -> None:
        for peer in self._test.peers if self._test else ():
            self._connections.hang_up(_line_to(peer))
        self._test = None


def _line_to(peer: str) -> str:
    """No worker's name has a slash."""
    return f"speed test/{peer}"
