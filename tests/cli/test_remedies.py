"""Each common set-up mistake gets a one-sentence error that says how to fix it.

A wrong token is tested in test_security.py, etcd's credentials in test_etcd_tls.py, the dashboard's port in
test_dashboard.py, and TensorBoard's extra in test_tensorboard.py.
"""

import os
import re
import socket
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.checkpoint_runs import JOB
from tests.support.harness import ROOT, unbroken
from unbroken.agent.etcd_server import reserve_port


def assert_one_sentence(errors: str, pattern: str) -> None:
    (complaint,) = (line for line in errors.splitlines() if not line.startswith("warning: Waiting to start."))
    assert re.fullmatch(f"unbroken: {pattern}", complaint) and ". " not in complaint, errors


def test_an_etcd_that_is_not_there(tmp_path: Path) -> None:
    with reserve_port() as closed:
        etcd = f"127.0.0.1:{closed.getsockname()[1]}"
        words = ("join", JOB, "--dir", tmp_path, "--etcd", etcd, "--deadline", 0.05)
        done = unbroken(*words, status=2, env={"UNBROKEN_TOKEN": "token"})
    assert_one_sentence(done.errors, f"etcd does not answer .{etcd}.*refused.*start it, or check --etcd.*")


def test_a_store_that_is_not_there() -> None:
    with reserve_port() as closed:
        url = f"http://127.0.0.1:{closed.getsockname()[1]}"
        env = {"AWS_ENDPOINT_URL": url, "AWS_ACCESS_KEY_ID": "someone", "AWS_SECRET_ACCESS_KEY": "secret"}
        done = unbroken("run", JOB, "--dir", "s3://bucket/run", status=2, env=env)
    assert_one_sentence(done.errors, f"Cannot read .* in s3://bucket/run: {url} does not answer; check the server.*")


def test_ports_that_are_in_use_or_too_few(tmp_path: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as taken:
        done = unbroken("run", JOB, "--dir", tmp_path, "--ports", "{0}-{0}".format(taken.getsockname()[1]), status=2)
    assert_one_sentence(done.errors, "This host needs 3 free ports, and .* has 0: give --ports a wider range.")
    with reserve_port() as free:
        done = unbroken("run", JOB, "--dir", tmp_path, "--ports", "{0}-{0}".format(free.getsockname()[1]), status=2)
    assert_one_sentence(done.errors, "This host needs 3 free ports, and .* has 1: give --ports a wider range.")


@pytest.mark.parametrize(
    "words",
    [["reference", ROOT / "examples/llama.py", "--dir", "run"], ["export", "run", "out", "--huggingface", "model"]],
    ids=["job", "export"],
)
def test_a_missing_transformers(words: list[str], tmp_path: Path) -> None:
    (tmp_path / "sitecustomize.py").write_text("import sys; sys.modules['transformers'] = None")
    path = os.pathsep.join([str(tmp_path), *sys.path])
    done = subprocess.run(
        [sys.executable, "-m", "unbroken", *words],
        cwd=tmp_path,
        env=os.environ | {"PYTHONPATH": path},
        capture_output=True,
        text=True,
    )
    assert done.returncode == 2
    assert_one_sentence(done.stderr, r".*pip install 'unbroken\[huggingface\]'.*")
