"""A run of commit bbf2f81a with a ledger, pins and a mixture resumes and forks with that commit's bits."""

import json
from pathlib import Path

import pytest

from tests.device.test_arithmetic import needs_avx2
from tests.golden.record_mixture import ARCHIVE, RUNS, STEPS, train
from tests.golden.record_older import hashes
from tests.golden.test_golden import extracted
from tests.support.harness import unbroken

pytestmark = needs_avx2


@pytest.mark.parametrize("name", RUNS)
def test_it_resumes(name: str, tmp_path: Path) -> None:
    resumed = train(extracted(ARCHIVE, name, tmp_path), STEPS, RUNS[name][1])
    assert hashes(resumed) == json.loads((tmp_path / "hashes.json").read_text())[name]
    unbroken("verify", tmp_path / name)


def test_a_fork_takes_back_the_source_that_its_fork_has_dropped(tmp_path: Path) -> None:
    further = train(tmp_path / "further", STEPS, "abc", "--init-from", extracted(ARCHIVE, "fork", tmp_path))
    assert hashes(further) == json.loads((tmp_path / "hashes.json").read_text())["further"]
