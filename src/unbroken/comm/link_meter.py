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
_STUCK_SHARE, _STUCK_PERIOD = 0.8, 0.25
"""A flow is stuck if it had a backlog before and after so many deadlines, and was held for this share of them."""
_FILLER = bytes(256 << 10)


class _Readings:
    def __init__(self, connections: PeerConnections) -> None:
        self.read_at = -math.inf
        self._connections = connections
        self._totals: dict[str, Flow] = {}

    def held_since_last(self, peers: Iterable[str], now: float, share: float) -> dict[str, Flow]:
        """The flows that the network has held for this `share` of the time. A peer must be in both readings."""
        before, seconds, self.read_at = self._totals, now - self.read_at, now
        self._totals = {peer: flow for peer in peers if (flow := self._connections.flow(peer))}
        held = {}
        for peer in sorted(before.keys() & self._totals.keys()):
            flow = Flow(self._totals[peer].sent - before[peer].sent, self._totals[peer].seconds - before[peer].seconds)
            if flow.sent > 0 and flow.seconds >= share * seconds:
                held[peer] = flow
        return held


class LinkMeter:
    """Not thread-safe."""

    def __init__(self, connections: PeerConnections, deadline: float) -> None:
        self.result: SpeedTestResult | None = None
        """Of the last speed test that has ended."""
        self.stuck_flows: dict[str, Flow] = {}
        """For `Report.stuck_flows`."""
        self._connections, self._deadline = connections, deadline
        self._for_votes, self._for_reports = _Readings(connections), _Readings(connections)
        self._test: SpeedTest | None = None
        self._test_ends_at = 0.0

    def held_flows(self, peers: Iterable[str], now: float) -> dict[str, Flow]:
        """For `Vote.held_flows`."""
        if now - self._for_votes.read_at < _LEAST_SECONDS:
            return {}
        flows = self._for_votes.held_since_last(peers, now, _HELD_SHARE)
        return {peer: flow for peer, flow in flows.items() if flow.sent >= _LEAST_BYTES}

    def start(self, test: SpeedTest, headers: dict[str, bytes], now: float) -> None:
        """The filler has connections of its own, so no message waits behind it. `headers` has one for each peer."""
        self._end_test()
        self._test, self._test_ends_at = test, now + self._deadline  # It then ends with what has arrived.
        for peer, (address, size) in test.peers.items():
            self._connections.dial(_line_to(peer), address)
            self._connections.send(_line_to(peer), *[Record(headers[peer], _FILLER)] * math.ceil(size / len(_FILLER)))

    def tend(self, now: float) -> None:
        """Call it often."""
        if now - self._for_reports.read_at >= _STUCK_PERIOD * self._deadline:
            workers = [name for name in self._connections.backlogged() if not name.startswith(_line_to(""))]
            self.stuck_flows = self._for_reports.held_since_last(workers, now, _STUCK_SHARE)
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
