"""Runs a peer under the faults that `unbroken chaos` would inject into Unbroken, and times it by the same analysis."""

import json
import math
import tempfile
import time
from collections.abc import Iterable, Iterator, Sequence
from contextlib import ExitStack, closing
from pathlib import Path

import msgspec

from harness.machine import log_file
from harness.settings import DEADLINE, Setting
from harness.timing import Event, mean_trained
from peers.commands import Peer, commands, peer_config
from peers.fleet import PeerFleet
from unbroken.chaos.analysis import CompletedStep, Timeline, TimeLost
from unbroken.chaos.faults import STORM, Fault, InjectedFault
from unbroken.chaos.injector import FaultInjector
from unbroken.chaos.network import VirtualNetwork
from unbroken.events import LaidOut, PlacedWorker, Process

_PATIENCE = 180.0
"""Seconds to wait for the first step, and for one more step after the run's time is up."""
_NO_LAYOUT = LaidOut(0, 0, Process("", 0), (PlacedWorker("", "", 0, (), 0),), "")
"""A placeholder layout. The fault injector requires one, but no fault that it is given here depends on it."""


class Stuck(Exception):
    """The peer stopped completing steps."""


def run_under_faults(
    peer: Peer, setting: Setting, layer_seconds: Sequence[float], faults: Iterable[Fault], seed: int, seconds: float
) -> tuple[Timeline, list[TimeLost], list[InjectedFault], float]:
    """Trains until the first new step that ends more than `seconds` after step 1.

    Returns the timeline, the time lost to each fault, the injected faults, and the mean number of workers that trained.
    """
    name, hosts = f"storm-{peer.name}-{seed}", setting.workers
    with ExitStack() as held:
        directory = held.enter_context(tempfile.TemporaryDirectory(prefix="unbroken-bench-"))
        log, errors = (held.enter_context(log_file(f"{name}.{ending}")) for ending in ("jsonl", "log"))
        network = held.enter_context(VirtualNetwork(hosts + 1))
        config = peer_config(peer, setting.with_arguments("steps=1000000"), layer_seconds, directory)
        lines = commands(peer, config, hosts, network.address(hosts), separate_hosts=True)
        fleet = held.enter_context(closing(PeerFleet(lines, network, log, errors)))
        injector = FaultInjector(fleet, hosts, DEADLINE, seed, 0)
        events = _train(fleet, injector, iter(faults), _follow(Path(log.name)), seconds)
    Path(log.name).with_suffix(".faults.jsonl").write_bytes(msgspec.json.Encoder().encode_lines(injector.log))
    steps = [
        CompletedStep(event["time"], event["step"], event["count"]) for event in events if event["event"] == "step"
    ]
    timeline = Timeline(steps, injector.log, hosts)
    return timeline, timeline.time_lost(_returns(events, injector.log)), injector.log, mean_trained(events, 1)


def _train(
    fleet: PeerFleet,
    injector: FaultInjector,
    faults: Iterator[Fault],
    new_events: Iterator[list[Event]],
    seconds: float,
) -> list[Event]:
    events, newest, fault = [], 0, next(faults, None)
    origin, give_up = math.inf, time.time() + _PATIENCE
    while time.time() < give_up:
        for event in next(new_events):
            events.append(event)
            if event["event"] == "step" and event["step"] > newest:
                newest, origin = event["step"], min(origin, event["time"])
                give_up = origin + seconds + _PATIENCE
                if event["time"] > origin + seconds:
                    return events
        if fault and fault.at <= min(time.time() - origin, seconds):
            _inject(fleet, injector, fault)
            fault = next(faults, None)
        injector.end_due()
        fleet.revive()
        time.sleep(0.02)
    raise Stuck(f"no step came after step {newest}")


def _inject(fleet: PeerFleet, injector: FaultInjector, fault: Fault) -> None:
    if fault.kind == "coordinator":
        injector.log.append(InjectedFault(now := time.time(), fault.kind, (), now, coordinator=True))
        fleet.replace_coordinator()
    elif fault.kind in STORM:
        injector.inject(fault, _NO_LAYOUT)


def _follow(path: Path) -> Iterator[list[Event]]:
    """Yields, on each call, the events that were appended to the file since the previous call."""
    unread = ""
    with path.open() as file:
        while True:
            *lines, unread = (unread + file.read()).split("\n")
            yield [json.loads(line) for line in lines if line.startswith('{"event"')]


def _returns(events: Sequence[Event], injected: Sequence[InjectedFault]) -> set[float]:
    """The times at which hosts rejoined: when a worker first reported ready after each fault's end."""
    ready = sorted(event["time"] for event in events if event["event"] == "layout")
    ends = [fault.until for fault in injected if fault.disables and fault.hosts and fault.until]
    return {next((moment for moment in ready if moment > end), end) for end in ends}
