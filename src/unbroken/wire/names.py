"""A worker's id is its machine's name, a number that its host drew, its slot, and the earlier starts in that slot."""


def machine_of(worker: str) -> str:
    return worker.rsplit("-", 3)[0]


def host_of(worker: str) -> str:
    """Another for each `run` or `join` on a machine."""
    return worker.rsplit("-", 2)[0]


def next_in_slot(worker: str) -> str | None:
    slot, _, starts = worker.rpartition("-")
    return f"{slot}-{int(starts) + 1}" if starts.isdecimal() else None
