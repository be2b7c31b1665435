"""A job with every optional field is exact under faults. It takes three minutes, so give pytest this file by name."""

import json
import re
from pathlib import Path

import numpy
import pytest

from tests.support.harness import JOBS, Command, sets
from tests.support.servers import S3Server
from tests.test_recipes import steps_of
from unbroken.checkpoint.store import open_store


def test_every_field_on_a_mixture_from_s3_has_the_reference_s_bits_under_chaos(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    kinds = ("crash", "coordinator", "freeze", "stage")
    faults = [{"at": 3 * number, "kind": kind, "seconds": 3} for number, kind in enumerate(kinds)]
    faults.append({"at": 25, "kind": "power", "seconds": 3})  # The others need not lead to a restore.
    (tmp_path / "faults").write_text("\n".join(map(json.dumps, faults)))
    (tmp_path / "mask").write_text("0")
    flags = ["--workers=4", "--stages=2", "--save-every=3", "--faults", tmp_path / "faults", "--json"]
    with S3Server(tmp_path / "s3") as s3:
        s3.use(monkeypatch)
        store, random = open_store(shards := s3.location("shards")), numpy.random.default_rng(0)
        for name, first in (("low/0", 0), ("low/1", 0), ("high/0", 16), ("high/1", 16)):
            store.put(f"{name}.bin", random.integers(first, first + 16, 500, dtype="uint16").tobytes())
        job = JOBS / "every_field.py", *sets(shards=shards, folder=str(tmp_path))
        with Command("chaos", *job, "--dir", tmp_path / "run", *flags) as chaos:
            chaos.wait_for("restored")
            (tmp_path / "hurry").touch()
            verdict = chaos.wait_for("verdict")
            chaos.wait(status=None)
    printed = (tmp_path / "run/chaos/hosts.log").read_text()
    assert "updated 60" in printed and set(re.findall(r"\((\w+)\) is not compiled", printed)) == {"Fading"}
    steps = steps_of(tmp_path / "run")
    assert [step for step, event in steps.items() if event.get("skipped")] == [30]
    from_low = [round(steps[step]["metrics"]["low"] * len(steps[step]["examples"])) for step in range(1, 61)]
    assert (sum(from_low[:20]), sum(from_low[20:])) == (152 * 3 / 4, 320 / 4)
    assert verdict["passed"] and chaos.process.returncode == 0, json.dumps(verdict["findings"])
