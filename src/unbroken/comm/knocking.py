"""Finds out whether a process is still there, by connecting to its port. A frozen process still accepts."""

import queue
import random
import socket
import threading
from collections import deque
from collections.abc import Sequence
from contextlib import suppress
from enum import IntEnum
from functools import partial

from unbroken.comm.links import OutgoingLink
from unbroken.comm.optional_work import in_background
from unbroken.comm.sockets import Network

_AT_ONCE = 128


class Knock(IntEnum):
    """In the order of how likely the process is to be alive."""

    REFUSED = 0
    UNANSWERED = 1
    ACCEPTED = 2


def knock(address: str, seconds: float = 0.2) -> Knock:
    host, _, port = address.rpartition(":")
    try:
        socket.create_connection((host, int(port)), timeout=seconds).close()
    except ConnectionRefusedError:
        return Knock.REFUSED
    except (OSError, ValueError, OverflowError):
        return Knock.UNANSWERED
    return Knock.ACCEPTED


def is_frozen(address: str, seconds: float = 1.0) -> bool:
    """For a port of ZeroMQ, which greets every caller for as long as its process runs."""
    host, _, port = address.rpartition(":")
    with suppress(OSError, ValueError, OverflowError), socket.create_connection((host, int(port)), seconds) as line:
        try:
            line.recv(1)
        except TimeoutError:
            return True
    return False


def knock_on_all(addresses: Sequence[str], seconds: float = 0.5) -> Knock:
    """The highest outcome. It stops at the first process that accepts, and waits for no name server."""
    shuffled, highest = random.sample(addresses, len(addresses)), Knock.REFUSED
    for start in range(0, len(shuffled), _AT_ONCE):
        outcomes, batch = queue.SimpleQueue[Knock](), shuffled[start : start + _AT_ONCE]
        for address in batch:
            in_background("knock", partial(_report, address, seconds, outcomes))
        try:
            for _ in batch:
                if (highest := max(highest, outcomes.get(timeout=2 * seconds))) is Knock.ACCEPTED:
                    return highest
        except queue.Empty:
            highest = Knock.UNANSWERED
    return highest


def any_shakes_hands(network: Network, addresses: Sequence[str], seconds: float = 0.5) -> bool:
    """Whether a worker with the network's keys is running at one of the addresses. A frozen one does not answer."""
    has_answered = threading.Event()

    def greet(address: str) -> None:
        host, _, port = address.rpartition(":")
        with suppress(OSError, ValueError, OverflowError), socket.create_connection((host, int(port)), seconds) as line:
            (link := OutgoingLink(line, network.keys.link_secret)).write(deque())
            while not link.is_open:
                link.read()
            has_answered.set()

    for address in random.sample(addresses, min(len(addresses), _AT_ONCE)):
        in_background("greet", partial(greet, address))
    return has_answered.wait(seconds)


def _report(address: str, seconds: float, outcomes: queue.SimpleQueue[Knock]) -> None:
    outcomes.put(knock(address, seconds))
