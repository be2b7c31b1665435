"""Bad input gets one message and status 2, and bad surroundings get no traceback."""

import errno
import os
import shutil
import signal
import subprocess
import sys
import tempfile
from contextlib import ExitStack
from pathlib import Path

import psutil
import pytest

from tests.support.checkpoint_runs import JOB
from unbroken.agent import host as agent
from unbroken.agent.etcd_server import EtcdServer
from unbroken.cli import flags, parser
from unbroken.cli.main import command_line
from unbroken.errors import OUT_OF_MEMORY, CallRaised, Refused

LATIN_1 = os.fsdecode(b"caf\xe9")


@pytest.mark.parametrize(
    ("flag", "value"),
    [
        ("--deadline", "0.001"),
        ("--memory", "99999999999T"),
        ("--memory", "9" * 400),
        ("--save-every", "9" * 23),
        ("--dir", LATIN_1),
        ("--set", f"text={LATIN_1}"),
        ("--advertise", LATIN_1),
    ],
    ids=lambda text: ascii(text[:20]),
)
def test_a_value_that_no_message_can_carry_is_refused(flag: str, value: str) -> None:
    with pytest.raises(Refused, match=flag):
        flags.host_settings(
            command_line().parse_args(["join", "job.py", "--dir", "d", "--etcd", "e:1", flag, value]), 1
        )


def test_chaos_refuses_fewer_workers_than_stages(tmp_path: Path) -> None:
    args = command_line().parse_args(["chaos", "job.py", "--dir", str(tmp_path), "--workers", "2", "--stages", "3"])
    with pytest.raises(Refused, match="--stages 3"):
        args.command(args)


def test_a_deadline_of_ten_days_or_of_20_ms_is_taken_as_it_is() -> None:
    assert (parser.deadline("240h"), parser.deadline("0.02")) == (864_000, 0.02)


def test_a_run_with_closed_streams_and_endless_times_finishes(tmp_path: Path) -> None:
    words = [sys.executable, "-m", "unbroken", "run", JOB, "--dir", tmp_path, "--set", "steps=2", "--workers", "2"]
    words += [f"--{flag}={'9' * 20}s" for flag in ("deadline", "stop-timeout", "call-timeout", "save-every")]
    words += [f"--max-restarts={10**19}"]
    assert subprocess.run(["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh", *words]).returncode == 0


def test_a_missing_temporary_folder_is_refused(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(tempfile, "tempdir", str(tmp_path / "missing"))
    with pytest.raises(Refused, match="TMPDIR"), ExitStack() as stack:
        agent._socket_folder(stack)


def test_a_temporary_folder_that_turns_read_only_is_left(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    def refuse(*_: object, **__: object) -> None:
        raise OSError(errno.EROFS, "Read-only file system")

    with monkeypatch.context() as patch, ExitStack() as stack:
        patch.setattr(tempfile, "tempdir", str(tmp_path))
        patch.setattr(os, "rmdir", refuse)
        folder = agent._socket_folder(stack)
    assert Path(folder).exists()


@pytest.mark.parametrize("usable", [True, False])
def test_etcd_dies_after_its_folder_was_removed(usable: bool, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(tempfile, "tempdir", str(scratch := tmp_path / "tmp"))
    scratch.mkdir()
    with ExitStack() as stack:
        server = EtcdServer()
        stack.callback(server.stop)
        os.kill(dead := server.pid, signal.SIGKILL)
        os.waitid(os.P_PID, dead, os.WEXITED | os.WNOWAIT)
        shutil.rmtree(scratch)
        if usable:
            scratch.mkdir()
        server.revive()
        assert (server.pid != dead and psutil.pid_exists(server.pid)) == usable == (not server.failure)


def test_any_exception_of_the_job_fits_in_a_message() -> None:
    error = CallRaised("layer 1", "at step 1", ValueError(LATIN_1 + "x" * 10**6 + " the end"))
    assert len(str(error).encode()) < 30_000 and str(error).endswith("the end") and b"caf" in error.summary.encode()


def test_a_memory_error_is_not_taken_for_a_bug_in_unbroken() -> None:
    script = "from unbroken.errors import vital; vital(lambda: bytes(1 << 60))"
    assert subprocess.run([sys.executable, "-c", script], capture_output=True).returncode == OUT_OF_MEMORY
