"""A start deletes no whole checkpoint merely because neither the ledger nor the history says that it was saved."""

from pathlib import Path

import pytest

from tests.checkpoint.test_capacity import written
from tests.checkpoint.test_timelines import save, seq
from tests.simulation.store import Files
from tests.support.checkpoint_runs import assert_exact, run, start
from tests.support.servers import eventually
from unbroken.checkpoint import attempts, catalog, forgotten, ledger
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.manifest import manifest_path

_HANGS_AFTER_A_MANIFEST = """
import threading
from unbroken.checkpoint import attempts

def write_manifest(ledger, state, manifest, seq, write=attempts._write_manifest):
    written = write(ledger, state, manifest, seq)
    return threading.Event().wait() if manifest.step == 20 else written

attempts._write_manifest = write_manifest
"""


def test_the_run_resumes_from_it(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    """The store is the same if the entry was appended, and then lost with the history's last line."""
    (tmp_path / "sitecustomize.py").write_text(_HANGS_AFTER_A_MANIFEST)
    with monkeypatch.context() as hanging:
        hanging.setenv("PYTHONPATH", str(tmp_path))
        with start(directory := tmp_path / "run", "--save-every", 10, steps=20) as first:
            eventually((directory / manifest_path(20)).exists, "the manifest")
            first.kill()
    second = run(directory, steps=25)
    assert second.all("started")[0]["from_step"] == 20
    assert_exact(directory, tmp_path, first, second)


def test_it_does_not_if_the_history_lacks_that_step() -> None:
    save(files := Files(), 0, 10)
    attempts._write_manifest(Ledger(files), ledger.read(files), written(files, 20, seq(0, 20)), seq(0, 20))
    assert not forgotten.commit_the_rest(files, ledger.read(files)) and catalog.newest_step(files) == 10
