"""Simulates one step of a layout with the real scheduler."""

import heapq
from collections.abc import Callable
from typing import NamedTuple

from unbroken.plan.layout import Layout
from unbroken.plan.schedule import Pass, successor
from unbroken.plan.scheduler import PassScheduler, pass_queues


class Timed(NamedTuple):
    what: Pass
    start: float
    end: float


def timeline(
    layout: Layout, seconds: Callable[[str, Pass, bool], float], latency: float = 0.0
) -> dict[str, list[Timed]]:
    """Each worker's passes, in the order in which it runs them. Fails if the step deadlocks.

    `seconds` gives a pass's duration from the worker, the pass, and whether the pass is split.
    """
    routes = layout.routes()
    queues = pass_queues(layout, routes, range(len(routes)))
    schedulers = {worker: PassScheduler(layout, own) for worker, own in queues.items()}
    history: dict[str, list[Timed]] = {worker: [] for worker in schedulers}
    arrived: dict[str, list[Pass]] = {worker: [] for worker in schedulers}
    # An event is a message's arrival or a worker's poll for work. At the same instant, arrivals sort first.
    events: list[tuple[float, bool, str, tuple[Pass, ...]]] = sorted((0.0, True, w, ()) for w in schedulers)
    while events:
        now, is_poll, worker, arrivals = heapq.heappop(events)
        scheduler, ran = schedulers[worker], history[worker]
        if not is_poll:
            arrived[worker] += arrivals
            heapq.heappush(events, (now, True, worker, ()))
        elif not (ran and ran[-1].end > now) and (chosen := scheduler.take(arrived[worker])):
            if chosen in arrived[worker]:
                arrived[worker].remove(chosen)
            end = now + seconds(worker, chosen, scheduler.splits(chosen))
            ran.append(Timed(chosen, now, end))
            heapq.heappush(events, (end, True, worker, ()))
            if following := successor(chosen, len(routes)):
                receiver = routes[following.chunk][following.micro_batch]
                heapq.heappush(events, (end + (latency if receiver != worker else 0), False, receiver, (following,)))
    if stuck := [worker for worker, scheduler in schedulers.items() if not scheduler.finished]:
        raise AssertionError(f"The schedule deadlocks at {stuck}.")
    return history
