"""The progress display: one line that is redrawn on a terminal, and plain lines anywhere else."""

import fcntl
import os
import pty
import re
import struct
import subprocess
import sys
import termios
from contextlib import suppress
from pathlib import Path

import pytest

from tests.support.harness import PATIENCE, unbroken
from tests.support.inprocess import path

PROGRESS = r"step {}/4  loss \d+\.\d{{4}}  [\d,]+ tokens/s  \d+:\d\d:\d\d left"
METRICS = r"grad_norm [\d.]+  lr [\d.]+"


@pytest.mark.parametrize("command", ["run", "reference"])
def test_plain_lines_without_a_terminal(command: str, tmp_path: Path) -> None:
    done = unbroken(command, path("faulty"), "--dir", tmp_path)
    lines = done.output.splitlines()
    steps = [line for line in lines if line.startswith("step")]
    assert len(steps) == 4 and all(
        re.fullmatch(PROGRESS.format(n) + "  " + METRICS, line) for n, line in enumerate(steps, 1)
    )
    assert lines[0].startswith("started") and lines[-1].startswith("finished at step 4")
    assert "\x1b" not in done.output and done.errors == ""


@pytest.mark.parametrize(("fault", "status", "step"), [("", 0, 4), ("raises", 1, 2)])
def test_a_live_line_on_a_terminal(fault: str, status: int, step: int, tmp_path: Path) -> None:
    primary, secondary = pty.openpty()
    fcntl.ioctl(secondary, termios.TIOCSWINSZ, struct.pack("4H", 24, 80, 0, 0))
    words = ["-m", "unbroken", "run", path("faulty"), "--dir", tmp_path, "--workers", "2", "--set", f"fault={fault}"]
    environment = {**os.environ, "TERM": "xterm"}
    with subprocess.Popen([sys.executable, *words], stdout=secondary, stderr=secondary, env=environment) as process:
        os.close(secondary)
        screen = ""
        with suppress(OSError), open(primary, "rb", buffering=0) as terminal:  # Reading ends with EIO.
            while data := terminal.read(4096):
                screen += data.decode(errors="replace")
        assert process.wait(PATIENCE) == status, screen
    assert re.search(PROGRESS.format(step), screen) and re.search(METRICS, screen) and "layout: " in screen
    assert "\r\x1b[2K" in screen, "the line is redrawn in place"
    assert screen.rfind("\x1b[?25h") > screen.rfind("\x1b[?25l") >= 0, "the cursor is shown again"
    assert ("a bug of mine" if fault else "finished at step 4") in screen


@pytest.mark.parametrize(("flags", "status"), [((), 0), (("--set", "unknown=1"), 2)], ids=["finished", "refused"])
def test_a_terminal_that_closes_changes_no_exit_status(flags: tuple[str, ...], status: int, tmp_path: Path) -> None:
    primary, secondary = pty.openpty()
    words = [sys.executable, "-m", "unbroken", "run", path("faulty"), "--dir", tmp_path, "--workers", "1", *flags]
    with subprocess.Popen(words, stdout=secondary, stderr=secondary, env={**os.environ, "TERM": "xterm"}) as process:
        os.close(secondary)
        assert os.read(primary, 1)
        os.close(primary)
        assert process.wait(PATIENCE) == status
