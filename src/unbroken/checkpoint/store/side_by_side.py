"""Makes requests that do not depend on each other at the same time, since a slow store charges for each in a row."""

from collections.abc import Callable, Iterable
from functools import partial
from typing import TypeVar

from unbroken.comm import optional_work
from unbroken.comm.system import System

A = TypeVar("A")
T = TypeVar("T")

AT_ONCE = 16


def begin(system: System, work: Callable[[], T]) -> Callable[[], T]:
    """Starts `work` on a thread. Calling the result waits for it, and returns or raises what it did."""
    return optional_work.begin("requests", lambda _: work(), system, or_here=True).outcome


def side_by_side(system: System, function: Callable[[A], T], items: Iterable[A]) -> list[T]:
    """Like `map`, with `AT_ONCE` calls at a time. If one raises, the others of its batch have ended by then."""
    waiting, results, errors = list(items), list[T](), list[Exception]()
    for first in range(0, len(waiting), AT_ONCE):
        for result in [begin(system, partial(function, item)) for item in waiting[first : first + AT_ONCE]]:
            try:
                results.append(result())
            except Exception as error:
                errors.append(error)
        if errors:
            raise errors[0]
    return results
