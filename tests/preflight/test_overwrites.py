"""The preflight's trial updates leave the files alone that a run's hooks have saved."""

import os
import time
from pathlib import Path

import pytest

from tests.support.inprocess import path
from tests.support.preflight import outcomes


def after_a_preflight(folder: Path, ways: list[str], more: list[str]) -> dict[str, bytes]:
    for name in ways + more:
        (folder / name).write_bytes(b"saved")
        os.utime(folder / name, (time.time() - 10,) * 2)
    found = outcomes(path("snapshots"), {way: {"way": way, "folder": str(folder)} for way in ways})
    assert found == dict.fromkeys(ways, (0, ""))
    return {file.name: file.read_bytes() for file in folder.iterdir()}


def test_saved_files_are_not_overwritten(tmp_path: Path) -> None:
    ways = ["torch", "safetensors", "replace", "rotate"]
    assert after_a_preflight(tmp_path, ways, ["rotate.old"]) == dict.fromkeys([*ways, "rotate.old"], b"saved")


def test_a_hook_may_read_back_what_it_has_saved(tmp_path: Path) -> None:
    after_a_preflight(tmp_path, ["verify"], [])


def test_a_hook_that_swaps_a_link_leaves_no_draft(tmp_path: Path) -> None:
    assert after_a_preflight(tmp_path, ["link"], ["link.old"]).keys() == {"link", "link.old"}


@pytest.mark.xfail(strict=True, raises=KeyError, reason="journal/bugs/trials-delete-a-hook-s-files.md")
def test_saved_files_are_not_deleted(tmp_path: Path) -> None:
    assert after_a_preflight(tmp_path, ["delete"], [])["delete"] == b"saved"
