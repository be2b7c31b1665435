"""What each worker did when, in the steps that `--trace` names."""

from typing import Literal

import msgspec

from unbroken.errors import Damaged
from unbroken.saves.store import Store

Activity = Literal["compute", "sum", "bubble", "exchange", "commit", "update", "save", "load"]

_LARGEST = 256 << 20


class Stretch(msgspec.Struct, frozen=True, array_like=True):
    activity: Activity
    name: str
    start: float
    seconds: float


class StepTrace(msgspec.Struct, frozen=True):
    step: int
    worker: str
    stage: int
    stretches: tuple[Stretch, ...]


def write_trace(store: Store, trace: StepTrace) -> None:
    store.put(f"{_folder(trace.step)}/{trace.worker}.json", msgspec.json.encode(trace))


def read_traces(store: Store, step: int) -> list[StepTrace]:
    try:
        return [
            msgspec.json.decode(store.get(path, _LARGEST) or b"", type=StepTrace) for path in store.list(_folder(step))
        ]
    except (msgspec.DecodeError, ValueError, RecursionError):
        raise Damaged(f"A file in {_folder(step)} cannot be read.") from None


def _folder(step: int) -> str:
    return f"traces/step-{step:09}"
