"""A parser whose help states every default, and the types of flag values: paths, counts, times, sizes, ports."""

import os
import re
from argparse import ArgumentParser, ArgumentTypeError, Namespace
from collections.abc import Callable, Sequence
from typing import Any, NoReturn

from unbroken.comm.settings import Cadence
from unbroken.errors import Refused

_MAX_INTEGER, _MAX_SECONDS = 2**64 - 1, 1e9
"""The most that a message can carry, and that a thread can be told to wait. A longer time counts as that."""
_MIN_DEADLINE, _MAX_DEADLINE = 0.01, 12 * 24 * 3600.0
"""In seconds. No heartbeat is in time for a shorter deadline, and sockets count two deadlines in 31 bits of ms."""
_LONGEST_NAME = 253
"""That of a host in the DNS."""


class Parser(ArgumentParser):
    """Adds flags in one line each, and turns usage errors into `Refused`."""

    def option(self, usage: str, parse: Callable[[str], Any], about: str, default: Any = None, unset: str = "") -> None:
        """Adds a flag with a value, such as "--stages S". `unset` describes the default, where its value would not."""
        name, metavar = usage.split()
        about = f"{about} (default: {unset or ('none' if default is None else default)})"
        self.add_argument(name, type=parse, default=default, metavar=metavar, help=about)

    def choice(self, name: str, choices: Sequence[str], about: str) -> None:
        """Adds a flag that takes one of `choices`. The first is the default."""
        self.add_argument(name, choices=choices, default=choices[0], help=f"{about} (default: {choices[0]})")

    def switch(self, name: str, about: str, unset: str = "off") -> None:
        """Adds a flag without a value."""
        self.add_argument(name, action="store_true", help=f"{about} (default: {unset})")

    def error(self, message: str) -> NoReturn:
        raise Refused(f"{message} (see `{self.prog} --help`)")


AddCommand = Callable[[str, Callable[[Namespace], int], str], Parser]
"""Adds a command, given its name, the function that runs it and returns the exit status, and its description."""


def local_path(text: str) -> str:
    """Expands a leading ~, which a shell leaves after an equals sign or in quotes. Refuses what is no local path."""
    if text != text.strip():
        raise ArgumentTypeError(f"{text!r} begins or ends with white space, as lines of a script from Windows do")
    first = text.partition("/")[0]
    literally = f"For a local folder of that name, write ./{text}"
    if first.startswith("$"):
        raise ArgumentTypeError(f"{text!r} has a variable that no shell has expanded. {literally}")
    if first.endswith(":") or first.lower().startswith("s3:"):
        raise ArgumentTypeError(f"{text!r} is not a local path, and a URL must be s3://bucket/prefix. {literally}")
    if not first.startswith("~"):
        return text
    if (expanded := os.path.expanduser(text)) == text:
        raise ArgumentTypeError(f"{text!r} is in the home of a user who does not exist. {literally}")
    if os.path.lexists(text):
        raise ArgumentTypeError(f"{text!r} could mean {expanded}, or ./{text}, which exists. Write one of those")
    return expanded


def location(text: str) -> str:
    """Where a run is kept. A mistyped URL must not become a folder on the local disk, which may die with its host."""
    return text if text.startswith("s3://") and text == text.strip() else local_path(text)


def place_name(text: str) -> str:
    """Names a machine, a rack or a site. It is empty where a scheduler knows none, which counts as no flag."""
    name = text.strip()
    if name.startswith("$"):
        raise ArgumentTypeError(f"{text!r} has a variable that nothing has expanded, so all hosts would get one name")
    if len(name) > _LONGEST_NAME or not name.isprintable():
        raise ArgumentTypeError(f"{text!r} is not a name of up to {_LONGEST_NAME} printable characters")
    return name


def at_least(minimum: int) -> Callable[[str], int]:
    def parse(text: str) -> int:
        if not text.isdecimal() or int(text) < minimum:
            raise ArgumentTypeError(f"{text!r} is not an integer of {minimum} or more")
        if int(text) > _MAX_INTEGER:
            raise ArgumentTypeError(f"{text!r} is too large")
        return int(text)

    return parse


def duration(text: str) -> float:
    """Returns seconds."""
    match = re.fullmatch(r"(\d+\.?\d*|\.\d+)([smh]?)", text)
    seconds = float(match[1]) * {"m": 60, "h": 3600}.get(match[2], 1) if match else 0
    if not seconds:
        raise ArgumentTypeError(f"{text!r} is not a time such as 5, 0.5s or 10m")
    return min(seconds, _MAX_SECONDS)


def deadline(text: str) -> float:
    if (seconds := duration(text)) < _MIN_DEADLINE:
        raise ArgumentTypeError(f"{text!r} is not a time of {_MIN_DEADLINE}s or more")
    return min(seconds, _MAX_DEADLINE)


def step_list(text: str) -> tuple[int, ...]:
    return tuple(map(at_least(1), text.split(",")))


def steps_or_duration(text: str) -> Cadence:
    return Cadence(seconds=duration(text)) if text[-1:].isalpha() else Cadence(steps=at_least(1)(text))


def size(text: str) -> int:
    """Returns bytes. 1kB is 1000 bytes and 1KiB is 1024."""
    match = re.fullmatch(r"(\d+\.?\d*) ?(?:([kmgt])(i?))?b?", text.lower())
    unit = (1024 if match[3] else 1000) ** " kmgt".index(match[2] or " ") if match else 0
    if match and float(match[1]) * unit > _MAX_INTEGER:
        raise ArgumentTypeError(f"{text!r} is too large a size")
    if not match or not (count := int(float(match[1]) * unit)):
        raise ArgumentTypeError(f"{text!r} is not a size such as 512MiB or 2GiB")
    return count


def port_range(text: str) -> tuple[int, int]:
    match = re.fullmatch(r"(\d+)-(\d+)", text)
    if not match or not 0 < int(match[1]) <= int(match[2]) < 65536:
        raise ArgumentTypeError(f"{text!r} is not a range of ports such as 7000-7099")
    return int(match[1]), int(match[2])


def address(text: str) -> tuple[str, int]:
    """Parses [HOST:]PORT. The host defaults to loopback."""
    match = re.fullmatch(r"(?:\[?([\w.:-]+?)\]?:)?(\d{1,5})", text, re.ASCII)
    if not match or int(match[2]) > 65535:
        raise ArgumentTypeError(f"{text!r} is not a port such as 8080, or an address such as 0.0.0.0:8080")
    return match[1] or "127.0.0.1", int(match[2])
