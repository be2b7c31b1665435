"""Limits the connections that have yet to prove the token, so that a flood of them exhausts nothing."""

import resource
from collections.abc import Callable
from typing import Generic, TypeVar

T = TypeVar("T")

_SHARE_OF_DESCRIPTORS = 0.25


class Strangers(Generic[T]):
    """Hangs up on the oldest when there are too many. Turning the newest away would let idle ones keep members out."""

    def __init__(self, hang_up: Callable[[T], None], most: int = 2048) -> None:
        self._hang_up, self._waiting = hang_up, dict[T, None]()
        self._most = min(most, int(_SHARE_OF_DESCRIPTORS * resource.getrlimit(resource.RLIMIT_NOFILE)[0]))

    def add(self, connection: T) -> None:
        self._waiting[connection] = None
        if len(self._waiting) > self._most:
            self.discard(oldest := next(iter(self._waiting)))
            self._hang_up(oldest)

    def discard(self, connection: T) -> None:
        """It has proved the token, or has closed."""
        self._waiting.pop(connection, None)
