"""Takes one layer's share out of a record of the whole model's optimizer, for a fork that has no stand-ins.

That is how a run goes on after a late refusal, with `per_layer` or without a hook. `state` goes by the parameters'
names, so it can be divided. Anything that goes by their positions cannot.
"""

import re
from collections.abc import Iterator
from typing import Any

from torch import Tensor

from unbroken.errors import Refused
from unbroken.numerics.digests import NOTES
from unbroken.numerics.names import describe_state
from unbroken.numerics.state import State, read_json
from unbroken.numerics.update.reach import Reach
from unbroken.numerics.update.sealed import SCHEDULER, SealedUpdate

_OF_A_PARAMETER = re.compile(r"(^|\[|memory of )\d+\.\w")
_IN_STATE = re.compile(r"(memory of )?optimizer[#\w.]*\.state(\[\d+\.\w.*)?")
_GROUP = re.compile(r"optimizer[#\w.]*\.param_groups\[\d+\]")
_POSITION = re.compile(r"(?<!param_groups)(?<!_schedulers)\[\d+\]")


def restore_for_stock_optimizers(reader: SealedUpdate, record: dict[str, Any], saved: State) -> None:
    """What the parent's scheduler and hooks have kept is left out, since the fork no longer has them."""
    changed = {*record["objects"], *record["memory"]}
    gone = tuple(label for label in changed if label.removeprefix("memory of ") not in reader.reach.labels.values())
    _restore(reader, record, saved, skipped=(SCHEDULER, f"memory of {SCHEDULER}", *gone))


def restore_per_layer(reader: SealedUpdate, record: dict[str, Any], saved: State, had_one_group: bool) -> None:
    """Refuses state that cannot be divided. A layer's groups may have other positions than the whole model's."""
    if not had_one_group or len(reader.groups()) > 1:
        for label in filter(_GROUP.fullmatch, record["objects"]):
            raise _refusal(reader, f"`{label}`")
    for label in _indivisible(record):
        raise _refusal(reader, f"`{label}`")
    _restore(reader, record, saved, skipped=())
    left = Reach({"optimizer": tuple(reader.optimizers)})
    for key in (key for key, thing in left.things.items() if isinstance(thing, Tensor) and thing.is_meta):
        raise _refusal(reader, f"`{left.labels[key]}`")


def goes_by_position(record: dict[str, Any]) -> bool:
    """Whether it has anything that may belong to a parameter by its place in a group."""
    return next(_indivisible(record), None) is not None


def _restore(reader: SealedUpdate, record: dict[str, Any], saved: State, skipped: tuple[str, ...]) -> None:
    known = set(reader.reach.labels.values())

    def is_skipped(label: str) -> bool:
        is_foreign = label.removeprefix("memory of ") not in known and _OF_A_PARAMETER.search(label) is not None
        return is_foreign or label.startswith(skipped)

    assert reader.graph is not None
    with reader.naming():
        reader.graph.restore(record, read_json(saved[NOTES + reader.name]), saved, is_skipped)
    for optimizer in reader.built.all_optimizers():
        optimizer.state.pop(None, None)  # type: ignore[call-overload]


def _indivisible(record: dict[str, Any]) -> Iterator[str]:
    """The labels of all changes but those to `state`, and to numbers in the groups and in attributes."""
    yield from (label for label in record["memory"] if not _IN_STATE.fullmatch(label))
    for label, row in record["objects"].items():
        yield from (named for named in _references(row) if _POSITION.search(named))
        values = [value for name, value in row.get("fields", {}).items() if name != "_last_lr"]
        if _GROUP.fullmatch(label):
            is_divisible = not any(type(item) is list and item[0] == "object" for item in row.get("items", ()))
        else:
            is_divisible = not (_POSITION.search(label) or "items" in row or list in map(type, values))
        if not (is_divisible or _IN_STATE.fullmatch(label) or _OF_A_PARAMETER.match(label)):
            yield label


def _references(flat: Any) -> Iterator[str]:
    match flat:
        case ["known" | "id", str(label)]:
            yield label
        case list() | dict():
            for item in flat.values() if isinstance(flat, dict) else flat:
                yield from _references(item)


def _refusal(reader: SealedUpdate, what: str) -> Refused:
    return Refused(
        f"A fork with `per_layer` cannot tell which part of {what} belongs to {describe_state(reader.name)}. It can "
        "take over only what the optimizer keeps in `state`, numbers in its attributes, and the settings of "
        "a single group. To take only the weights, add --weights-only."
    )
