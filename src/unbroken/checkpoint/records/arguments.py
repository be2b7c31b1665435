"""Compares a host's `--set` with that of the run's latest start, since an argument may act only after step 1."""

from contextlib import suppress

import msgspec

from unbroken.checkpoint.records import checked_json
from unbroken.checkpoint.store import Store
from unbroken.errors import Damaged
from unbroken.numerics.job_file import JobFile
from unbroken.preflight.fingerprint import PreflightResult

_PATH = "arguments.json"


class _Arguments(msgspec.Struct):
    values: dict[str, str]
    parts: dict[str, str]
    """The hash of the code and the settings of each part of the job, by its name. Empty for an older run."""


def changed_arguments(store: Store, first: JobFile | None, preflight: PreflightResult, steps: int) -> list[str]:
    """Clauses for an error message. `first` is the file in the run's record, and `steps` the run's so far."""
    was, now = _read(store) or _Arguments(_values(first or preflight.file), {}), _of(preflight)
    pairs = {
        name: (was.values.get(name, "not set"), now.values.get(name, "not set")) for name in was.values | now.values
    }
    changes = [
        f"--set {name} is {old} in the run and {new} here"
        for name, (old, new) in pairs.items()
        if old != new and name != "steps" and "/" not in old + new and (was.parts or _is_number(old) or _is_number(new))
    ]
    if not was.parts:  # A single number that moves `steps` is taken for a count of epochs or tokens.
        return changes if len(changes) > (steps != preflight.profile.steps) else []
    part = next((name for name, hashed in was.parts.items() if now.parts.get(name) != hashed), "")
    return [f"{change}, and {part} has other settings or code" for change in changes if part]


def record_arguments(store: Store, preflight: PreflightResult) -> None:
    if _read(store) != (now := _of(preflight)):
        store.put(_PATH, checked_json.encode(now))


def _read(store: Store) -> _Arguments | None:
    with suppress(Damaged):
        return checked_json.read(store, _PATH, _Arguments)
    return None


def _of(preflight: PreflightResult) -> _Arguments:
    parts: dict[str, str] = {}
    for index, definition in enumerate(preflight.definitions):
        parts |= definition.functions | {f"layer {index}": "".join(definition.modules.values())}
    return _Arguments(_values(preflight.file), parts)


def _values(file: JobFile | None) -> dict[str, str]:
    return dict(argument.partition("=")[::2] for argument in file.arguments) if file else {}


def _is_number(text: str) -> bool:
    """Truth values count too, and so do containers of numbers."""
    return text.lower() in ("true", "false") or text.lstrip("([{+-. ")[:1].isdigit()
