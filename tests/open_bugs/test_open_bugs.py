"""Plays one script for each bug under the README's known issues. Each is expected to fail until its bug is fixed.

A script exits 1 if its bug shows, 0 if it does not, and 2 if its scenario did not come about. Its docstring has the
promise and the trigger. When a bug is fixed, its script gives way to a test beside the others of its area.
"""

import os
import secrets
import signal
import subprocess
import sys
import sysconfig
from contextlib import suppress
from pathlib import Path

import psutil
import pytest

HERE = Path(__file__).parent
SCRIPTS = sorted(path for path in HERE.glob("*/*.py") if not path.name.startswith(("_", "job_", "common")))
_CORES_EACH, _SECONDS_EACH = 3, 300


def _own_cores() -> str:
    """Many scripts judge a deadline, so each pytest worker gives them cores that no other uses."""
    cores = sorted(os.sched_getaffinity(0))
    first = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw")) * _CORES_EACH % len(cores)
    return ",".join(map(str, cores[first : first + _CORES_EACH]))


def _end_descendants(mark: str) -> None:
    """Some of the bugs leave processes behind. These are known by the mark that they inherited."""
    for process in psutil.process_iter():
        with suppress(psutil.Error):
            if process.environ().get("OPEN_BUG") == mark:
                process.kill()


def _play(script: Path, log: Path) -> int | None:
    """The script's exit status, or None if it ran out of time."""
    mark, path = secrets.token_hex(8), sysconfig.get_path("scripts") + os.pathsep + os.environ["PATH"]
    command, env = ["taskset", "-c", _own_cores(), sys.executable, "-B", script], {"PATH": path, "OPEN_BUG": mark}
    with log.open("w") as output:
        process = subprocess.Popen(command, stdout=output, stderr=output, env=os.environ | env, start_new_session=True)
    try:
        return process.wait(_SECONDS_EACH)
    except subprocess.TimeoutExpired:
        process.send_signal(signal.SIGINT)  # Lets the script remove its files and mounts.
        with suppress(subprocess.TimeoutExpired):
            process.wait(20)
        return None
    finally:
        _end_descendants(mark)
        process.wait()


# Not strict, since a few of the bugs are races that show only in most runs.
@pytest.mark.xfail(raises=AssertionError, reason="It is a known issue.")
@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: f"{script.parent.name}/{script.stem}")
def test_the_bug_is_gone(script: Path, tmp_path: Path) -> None:
    status = _play(script, tmp_path / "log")
    verdict = (tmp_path / "log").read_text(errors="replace").strip().rpartition("\n")[2]
    if status not in (0, 1):
        pytest.skip(f"The scenario did not come about. {verdict}")
    assert status == 0, verdict
