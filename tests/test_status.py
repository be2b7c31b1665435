"""`status` never gives a step without its loss, though a coordinator may know the one before the other."""

from pathlib import Path

import pytest
from msgspec.structs import replace

from tests.keepsakes import run
from unbroken.observe.status import status
from unbroken.saves.record import read_status, write_status
from unbroken.saves.store import open_store


def test_a_step_always_comes_with_its_loss(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    bits, store = run(tmp_path, steps=6).bits(), open_store(str(tmp_path))
    written = read_status(store)
    assert written is not None

    def shown(step: int, saved: int, live: bool = True) -> tuple[int, float | None]:
        """While `status` waits to see the run write, we write."""
        now = replace(written, state="recovering", step=step, saved=saved, loss=None)
        write_status(store, now)
        with monkeypatch.context() as patch:
            if live:
                patch.setattr("time.sleep", lambda _: write_status(store, replace(now, time=now.time + 1)))
            report = status(str(tmp_path))
        assert report.live == live
        return report.step, report.loss

    assert shown(6, 4) == shown(7, 4) == (6, bits[6][0]), "a failover or a pause, before and after an update"
    assert shown(14, 4) == (6, bits[6][0]), "the last coordinator could not write its history"
    assert shown(4, 4) == (4, bits[4][0]), "a restore or a resume"
    assert shown(2, 4) == (2, bits[2][0]), "a rival has saved a later step"
    for path in store.list("history"):
        store.delete(path)
    assert shown(3, 0) == shown(3, 0, live=False) == (0, None), "no coordinator has written a step yet"
