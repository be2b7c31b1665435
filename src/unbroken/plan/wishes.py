"""The flags that shape a layout."""

from typing import Literal

import msgspec

from unbroken.plan.layout import Schedule


class Wishes(msgspec.Struct, frozen=True):
    stages: int = 1
    max_stages: int | None = None
    schedule: Schedule | Literal["auto"] = "auto"
