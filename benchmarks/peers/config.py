"""The configuration of a peer's workers, and how they report. Their events have the same names as Unbroken's."""

import json
import os
import time

import msgspec


class Schedule(msgspec.Struct, frozen=True):
    """A pipeline schedule of torch.distributed.pipelining."""

    name: str
    """The name of the schedule's class."""
    chunks: int = 1
    """Model chunks per worker."""
    folded: bool = False
    """Whether the chunks are placed in a V, down the workers and back up, rather than round-robin."""


SCHEDULES = {
    "1f1b": Schedule("Schedule1F1B"),
    "interleaved": Schedule("ScheduleInterleaved1F1B", 2),
    "interleaved-4": Schedule("ScheduleInterleaved1F1B", 4),
    "zero-bubble": Schedule("ScheduleInterleavedZeroBubble", 2),
    "zbv": Schedule("ScheduleZBVZeroBubble", 2, folded=True),
    "dualpipe-v": Schedule("ScheduleDualPipeV", 2, folded=True),
}


class PeerConfig(msgspec.Struct, frozen=True):
    """What a peer's worker needs to know. It is passed on the command line, as JSON."""

    job: str
    arguments: list[str]
    stages: int
    schedule: Schedule
    cuts: list[int]
    """Chunk N has the layers from cuts[N] up to cuts[N + 1]."""
    directory: str
    save_every: int
    deadline: float


def report(event: str, **fields: object) -> None:
    """Prints an event with a single write, since all processes share one pipe."""
    os.write(1, (json.dumps({"event": event, "time": time.time(), **fields}) + "\n").encode())


def report_ready(place: int) -> None:
    """Announces a worker that is ready to train, so that the harness can pin it and measure its memory."""
    report("layout", workers=[{"pid": os.getpid(), "place": place}])
