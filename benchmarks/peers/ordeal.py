"""Puts a peer through the faults that `unbroken chaos` would give Unbroken, and times it by the same analysis."""

import json
import math
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, closing
from pathlib import Path

from machine import log_file
from settings import DEADLINE, Setting
from timing import Event, mean_trained

from peers.commands import Peer, brief, commands
from peers.fleet import PeerFleet
from unbroken.chaos.analysis import Loss, Step, Timeline
from unbroken.chaos.faults import STORM, Fault
from unbroken.chaos.log import Strike, encode_log
from unbroken.chaos.network import Network
from unbroken.chaos.striker import Striker
from unbroken.events import LaidOut, Placement, Process

_PATIENCE = 180.0
"""Seconds that we wait for the first step, and for a new one after the time is up."""
_NOBODY = LaidOut(0, 0, Process("", 0), (Placement("", "", 0, (), 0),), "")
"""The striker wants a layout, but none of the storm's faults that we hand it depends on one."""


class Stuck(Exception):
    pass


def weather(
    peer: Peer, setting: Setting, layer_seconds: Sequence[float], faults: Iterable[Fault], seed: int, seconds: float
) -> tuple[Timeline, list[Loss], list[Strike], float]:
    """For that long after step 1, and on to the next new step. The last result is how many workers trained."""
    name, hosts = f"storm-{peer.name}-{seed}", setting.workers
    with ExitStack() as held:
        directory = held.enter_context(tempfile.TemporaryDirectory(prefix="unbroken-bench-"))
        log, errors = (held.enter_context(log_file(f"{name}.{ending}")) for ending in ("jsonl", "log"))
        network = held.enter_context(Network(hosts + 1))
        told = brief(peer, setting.having("steps=1000000"), layer_seconds, directory)
        lines = commands(peer, told, hosts, network.address(hosts), spread=True)
        fleet = held.enter_context(closing(PeerFleet(lines, network, log, errors)))
        striker = Striker(fleet, hosts, DEADLINE, seed, 0)
        events = _endure(fleet, striker, iter(faults), _follow(Path(log.name)), seconds)
    Path(log.name).with_suffix(".faults.jsonl").write_bytes(encode_log(striker.log))
    steps = [Step(event["time"], event["step"], event["count"]) for event in events if event["event"] == "step"]
    timeline = Timeline(steps, striker.log, hosts)
    return timeline, timeline.losses(_returns(events, striker.log)), striker.log, mean_trained(events, 1)


def _endure(
    fleet: PeerFleet, striker: Striker, faults: Iterator[Fault], news: Iterator[list[Event]], seconds: float
) -> list[Event]:
    events, newest, fault = [], 0, next(faults, None)
    origin, give_up = math.inf, time.time() + _PATIENCE
    while time.time() < give_up:
        for event in next(news):
            events.append(event)
            if event["event"] == "step" and event["step"] > newest:
                newest, origin = event["step"], min(origin, event["time"])
                give_up = origin + seconds + _PATIENCE
                if event["time"] > origin + seconds:
                    return events
        if fault and fault.at <= min(time.time() - origin, seconds):
            _strike(fleet, striker, fault)
            fault = next(faults, None)
        striker.end_due()
        fleet.revive()
        time.sleep(0.02)
    raise Stuck(f"no step came after step {newest}")


def _strike(fleet: PeerFleet, striker: Striker, fault: Fault) -> None:
    if fault.kind == "coordinator":
        striker.log.append(Strike(now := time.time(), fault.kind, (), now, coordinator=True))
        fleet.replace_coordinator()
    elif fault.kind in STORM:
        striker.strike(fault, _NOBODY)


def _follow(path: Path) -> Iterator[list[Event]]:
    """Gives what was added since it was last asked."""
    unread = ""
    with path.open() as file:
        while True:
            *lines, unread = (unread + file.read()).split("\n")
            yield [json.loads(line) for line in lines if line.startswith('{"event"')]


def _returns(events: Sequence[Event], strikes: Sequence[Strike]) -> set[float]:
    """A host counts as taken in when a worker first reports for work after its fault is over."""
    seated = sorted(event["time"] for event in events if event["event"] == "layout")
    ends = [strike.until for strike in strikes if strike.disables and strike.hosts and strike.until]
    return {next((moment for moment in seated if moment > end), end) for end in ends}
