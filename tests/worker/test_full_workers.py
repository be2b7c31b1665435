"""Workers that have just the memory that `plan` asks for train, save, load and hand over within it."""

import os
import re
import signal
import subprocess
from pathlib import Path

import pytest

from tests.support.harness import Command, Event, sets, unbroken
from tests.support.inprocess import path
from tests.worker.test_memory import MIB, peak

FLAGS = ("--json", "--deadline", 60, "--dashboard", "off")


def full(kind: str, size: int, **arguments: object) -> list[object]:
    return [path("full"), *sets(kind=kind, size=size, **arguments)]
