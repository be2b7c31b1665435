"""The timeline of each worker's activities, in the steps that `--trace` names."""

from typing import Literal

import msgspec

from unbroken import strict_json
from unbroken.checkpoint.records.logs import decoding
from unbroken.checkpoint.store import Store

Activity = Literal["compute", "sum", "bubble", "exchange", "commit", "update", "save", "load"]

_LARGEST = 256 << 20


class Interval(msgspec.Struct, frozen=True, array_like=True):
    """A span of time that a worker spent on one activity."""

    activity: Activity
    name: str
    start: float
    seconds: float


class StepTrace(msgspec.Struct, frozen=True, rename={"intervals": "stretches"}):
    """One worker's timeline in one step."""

    step: int
    worker: str
    stage: int
    intervals: tuple[Interval, ...]


def write_trace(store: Store, trace: StepTrace) -> None:
    store.put(f"{_folder(trace.step)}/{trace.worker}.json", strict_json.encode(trace))


def read_traces(store: Store, step: int) -> list[StepTrace]:
    paths = store.list(_folder(step))
    with decoding(f"a file in {_folder(step)}"):
        return [msgspec.json.decode(store.get(path, _LARGEST) or b"", type=StepTrace) for path in paths]


def _folder(step: int) -> str:
    return f"traces/step-{step:09}"
