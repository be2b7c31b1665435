"""Notices an update that leaves something behind in its process: in the environment, or in a library's settings."""

import os
import re
import warnings
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from types import BuiltinFunctionType, FunctionType, ModuleType

from unbroken.numerics.process_settings import process_settings
from unbroken.numerics.update import libraries
from unbroken.numerics.update.contents import is_same, is_value
from unbroken.numerics.update.reach import Reach, Unsealed, describe

_GETTER = re.compile(r"get_\w+|(is|are)_\w+_enabled|\w+_sdp_enabled")
"""The names of the functions that return one of PyTorch's settings."""
_SET_BY_THE_COMPILER = ("TORCHINDUCTOR_", "TRITON_")
"""How the variables begin that `torch.compile` sets when it is first used."""


class Surroundings:
    """Watches the settings that change how PyTorch computes, and every other one that the code could read back."""

    def __init__(self, reach: Reach) -> None:
        self._has_environment = id(os.environ) in reach.things or id(os.environ) in reach.only_read
        self._readers = {name: read for name, read in _readers(reach) if _gives_a_value(read)}

    @contextmanager
    def unchanged(self) -> Iterator[None]:
        before = self._read()
        yield
        after = self._read()
        if changed := [name for name in before | after if not is_same(before.get(name), after.get(name))]:
            raise Unsealed(
                f"it changes {changed[0]} for the whole process, and no checkpoint holds that. Put a setting back "
                "before the update ends, and keep what changes in the optimizer's `state` or attributes."
            )

    def _read(self) -> dict[str, object]:
        found = process_settings() | {name: read() for name, read in self._readers.items()}
        for name in os.environ if self._has_environment else ():
            if not name.startswith(_SET_BY_THE_COMPILER):
                found[f"the environment variable {name}"] = os.environ[name]
        return found


def _readers(reach: Reach) -> Iterator[tuple[str, Callable[[], object]]]:
    for thing in filter(libraries.is_trusted, reach.things.values()):
        if isinstance(thing, ModuleType):
            for name in sorted(reach.names):
                is_property = hasattr(type(thing), name)  # As in `torch.backends`. Any other `getattr` may import.
                read = partial(getattr, thing, name) if is_property else partial(vars(thing).get, name)
                yield f"`{libraries.package_of(thing)}.{name}`", read
        elif _is_getter(thing):
            yield f"`{describe(thing)}()`", thing


def _is_getter(thing: object) -> bool:
    if not isinstance(thing, FunctionType | BuiltinFunctionType):
        return False
    return libraries.package_of(thing).startswith("torch") and bool(_GETTER.fullmatch(thing.__name__))


def _gives_a_value(read: Callable[[], object]) -> bool:
    try:
        with warnings.catch_warnings(action="ignore"):
            return is_value(read())
    except Exception:  # It needs arguments, or a device that this machine lacks.
        return False
