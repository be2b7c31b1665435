"""Finds the files that the layers and the loss open during the steps, or on whose existence they act."""

import glob
import inspect
import linecache
import os
import re
import traceback
from collections.abc import Callable, Collection
from pathlib import Path
from typing import Any

from unbroken.data import audit
from unbroken.data.data_paths import DataPaths, is_of_a_run
from unbroken.data.modules import is_call_for_the_job
from unbroken.data.names import printable
from unbroken.data.pins import ABSENT, PRESENT
from unbroken.events import Pin
from unbroken.numerics.digests import keyed
from unbroken.own_modules import is_own_module
from unbroken.step_number import is_in_a_step

OF_THE_HOST = re.compile(r"/etc/|/usr/(local/)?(lib|lib64|share)/|.*-packages/|.*/\.(cache|local)/")
"""A library that plots or logs for a layer reads its fonts, its settings and its caches there."""
_SIGNAL_BYTES = 16 << 10


class PassFiles:
    def __init__(self, paths: DataPaths, written: Collection[str], is_loading: Callable[[], bool]) -> None:
        """`written` is as in `DataPlan`."""
        self._paths, self._written, self._is_loading = paths, written, is_loading
        self._opened: dict[str, bool] = {}
        self._answers: dict[str, list[Pin]] = {}
        self._logged_reads: Collection[str] = ()
        self._asking_lines: Collection[str] = ()
        self.only_logged: dict[str, bool] = {}
        """For each file that was read: whether only those lines did."""
        audit.listen_while_alive(self._on_audit_event)

    def follow(self, logged_reads: Collection[str], asking_lines: Collection[str]) -> None:
        """Both are as in `JobProfile`."""
        self._logged_reads, self._asking_lines = logged_reads, asking_lines
        if asking_lines:
            audit.report_stats_while_alive(self)

    def take(self) -> tuple[dict[str, bool], dict[str, list[Pin]]]:
        """Since the last call: whether the job writes each opened file, and the answers to its questions."""
        opened, answers = self._opened, self._answers
        self._opened, self._answers = {}, {}
        return {path: is_written for path, is_written in opened.items() if not is_of_a_run(path)}, answers

    def _on_audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if not is_in_a_step() or self._is_loading():
            return
        if event in (audit.STAT, audit.NOT_FOUND) and not isinstance(arguments[0], int):
            self._note_answer(os.path.abspath(os.fsdecode(arguments[0])), is_there=event == audit.STAT)
        if self._asking_lines and (pattern := _pattern_in(event, arguments)) and self._is_asked(pattern):
            names = sorted(map(os.path.basename, glob.glob(pattern, recursive=True, include_hidden=True)))
            self._answers.setdefault(pattern, []).append(Pin(keyed(*map(printable, names)), 0))
        if not (found := audit.path_in(event, arguments)):
            return
        path, is_written = found
        if self._paths.may_be_data(path) and not OF_THE_HOST.match(path) and is_call_for_the_job():
            is_written = is_written or bool(arguments[2] & os.O_RDWR) or path in self._written
            self._opened[path] = is_written or self._opened.get(path, False)
            if not is_written and self.only_logged.get(path, True):
                self.only_logged[path] = _calling_line() in self._logged_reads
            if not is_written and self._asking_lines:
                self._note_answer(path, is_there=True)
                if not os.path.exists(path):
                    self._note_answer(path, is_there=False)

    def _note_answer(self, path: str, is_there: bool) -> None:
        """Each question is first noted as answered with yes. A no then takes that one's place."""
        if self._is_asked(path):
            answers = self._answers.setdefault(path, [])
            answers[len(answers) - (not is_there) :] = [PRESENT if is_there else ABSENT]

    def _is_asked(self, path: str) -> bool:
        return self._paths.may_be_data(path) and not OF_THE_HOST.match(path) and _calling_line() in self._asking_lines


def _pattern_in(event: str, arguments: tuple[Any, ...]) -> str:
    """For an event that lists files, the glob that gives them. Each glob calls `scandir`, so that is left out."""
    if event == "glob.glob":
        return os.path.abspath(os.fsdecode(arguments[0]))
    if event in audit.GLOBS:
        folder = glob.escape(os.path.abspath(arguments[0]))
        return os.path.join(folder, "**" * event.endswith("rglob"), arguments[1])
    if event == "os.listdir" and not isinstance(arguments[0], int):
        return os.path.join(glob.escape(os.path.abspath(os.fsdecode(arguments[0] or "."))), "*")
    return ""


def text_of_line(file: str, number: int) -> str:
    """Names a line of the job's code. Its number may differ on another host, which has other comments."""
    return "".join(linecache.getline(file, number).partition("  #")[0].split())


def _calling_line() -> str:
    for frame, number in traceback.walk_stack(inspect.currentframe()):
        module = str(frame.f_globals.get("__name__"))
        if is_own_module(module) and not module.startswith("unbroken."):
            return text_of_line(frame.f_code.co_filename, number)
    return ""


def is_a_short_text(path: str, status: os.stat_result) -> bool:
    """Such a one may turn a layer's printing on, and no library writes it in C."""
    if status.st_size > _SIGNAL_BYTES:
        return False
    return "".join(Path(path).read_bytes().decode("utf-8-sig", "surrogateescape").split()).isprintable()
