"""What each of a peer's processes is told, and how it reports. The events have the names that Unbroken's have."""

import json
import os
import time

import msgspec


class Schedule(msgspec.Struct, frozen=True):
    name: str
    """Of the class in torch.distributed.pipelining."""
    chunks: int = 1
    """Stretches of layers that one worker holds."""
    folded: bool = False
    """The chunks go down the workers and back up, rather than round and round."""


SCHEDULES = {
    "1f1b": Schedule("Schedule1F1B"),
    "interleaved": Schedule("ScheduleInterleaved1F1B", 2),
    "interleaved-4": Schedule("ScheduleInterleaved1F1B", 4),
    "zero-bubble": Schedule("ScheduleInterleavedZeroBubble", 2),
    "zbv": Schedule("ScheduleZBVZeroBubble", 2, folded=True),
    "dualpipe-v": Schedule("ScheduleDualPipeV", 2, folded=True),
}


class Brief(msgspec.Struct, frozen=True):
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
    """In one write, since all the processes share a pipe."""
    os.write(1, (json.dumps({"event": event, "time": time.time(), **fields}) + "\n").encode())


def report_seat(place: int) -> None:
    report("layout", workers=[{"pid": os.getpid(), "place": place}])
