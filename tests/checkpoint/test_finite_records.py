"""JSON writes `null` for a float that is not finite, which no reader accepts. So the writer must fail instead."""

import math
from pathlib import Path

import pytest

from unbroken.checkpoint import ledger
from unbroken.checkpoint.ledger.changes import Bar
from unbroken.checkpoint.records.open_checks import read_open_checks, write_open_checks
from unbroken.checkpoint.store import open_store
from unbroken.comm.messages import HOST, OpenChecks

pytestmark = pytest.mark.parametrize("number", [math.inf, -math.inf, math.nan])


def test_the_ledger_takes_no_entry_that_would_make_it_unreadable(tmp_path: Path, number: float) -> None:
    store = open_store(str(tmp_path))
    ledger.Ledger(store).append(sound := Bar((HOST, "a"), 1, 2.0))
    with pytest.raises(ValueError, match="float"):
        ledger.Ledger(store).append(Bar((HOST, "b"), 1, number))
    assert list(ledger.read(store).bars) == [sound]


def test_nor_do_the_open_checks(tmp_path: Path, number: float) -> None:
    store = open_store(str(tmp_path))
    write_open_checks(store, sound := (OpenChecks("a", 1, 2.0),))
    with pytest.raises(ValueError, match="float"):
        write_open_checks(store, (OpenChecks("a", 1, number),))
    assert read_open_checks(store) == sound
