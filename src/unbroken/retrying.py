"""The one loop that waits for a store, or for etcd, to come back."""

import math
import random
import time
from collections.abc import Callable
from typing import TypeVar

T = TypeVar("T")

_PAUSE_SECONDS = 0.2


def keep_trying(
    attempt: Callable[[], T],
    may_pass: Callable[[Exception], bool],
    seconds: float = math.inf,
    warn: Callable[[str], None] = lambda _: None,
    spread: float = 0.0,
) -> T:
    """Repeats `attempt` after each error that `may_pass`, and calls `warn` with the first.

    It raises the error of the first attempt that begins after `seconds`. A retry waits up to `spread` seconds more.
    """
    end, has_warned = time.monotonic() + seconds, False
    while True:
        is_last = time.monotonic() > end
        try:
            return attempt()
        except Exception as error:
            if is_last or not may_pass(error):
                raise
            if not has_warned:
                warn(str(error))
            has_warned = True
        time.sleep(_PAUSE_SECONDS + random.SystemRandom().uniform(0, spread))  # A job may draw from `random` itself.
