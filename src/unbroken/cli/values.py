"""The values that flags take: counts, times, sizes and ports."""

import math
import re
from argparse import ArgumentTypeError
from collections.abc import Callable

from unbroken.wire.settings import Cadence

_UNITS = {
    "": 1,
    "k": 10**3,
    "m": 10**6,
    "g": 10**9,
    "t": 10**12,
    "ki": 2**10,
    "mi": 2**20,
    "gi": 2**30,
    "ti": 2**40,
}


def at_least(least: int) -> Callable[[str], int]:
    def parse(text: str) -> int:
        if not text.isdecimal() or int(text) < least:
            raise ArgumentTypeError(f"{text!r} is not a whole number of {least} or more")
        return int(text)

    return parse


def duration(text: str) -> float:
    match = re.fullmatch(r"(\d+\.?\d*|\.\d+)([smh]?)", text)
    seconds = float(match[1]) * {"m": 60, "h": 3600}.get(match[2], 1) if match else 0
    if not 0 < seconds < math.inf:
        raise ArgumentTypeError(f"{text!r} is not a time such as 5, 0.5s or 10m")
    return seconds


def steps(text: str) -> tuple[int, ...]:
    return tuple(map(at_least(1), text.split(",")))


def cadence(text: str) -> Cadence:
    return Cadence(seconds=duration(text)) if text[-1:].isalpha() else Cadence(steps=at_least(1)(text))


def size(text: str) -> int:
    match = re.fullmatch(r"(\d+\.?\d*) ?([kmgt]i?|)b?", text.lower())
    if not match or not (count := int(float(match[1]) * _UNITS[match[2]])):
        raise ArgumentTypeError(f"{text!r} is not a size such as 512MiB or 2GiB")
    return count


def ports(text: str) -> tuple[int, int]:
    match = re.fullmatch(r"(\d+)-(\d+)", text)
    if not match or not 0 < int(match[1]) <= int(match[2]) < 65536:
        raise ArgumentTypeError(f"{text!r} is not a range of ports such as 7000-7099")
    return int(match[1]), int(match[2])
