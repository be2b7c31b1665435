"""The checks of a starting host share one reading of the store, and still win or lose every race as they should."""

from pathlib import Path
from unittest.mock import Mock

from unbroken.checkpoint import ledger
from unbroken.checkpoint.ledger import Ledger
from unbroken.checkpoint.ledger.changes import Keep
from unbroken.checkpoint.one_reading import OneReadingStore
from unbroken.checkpoint.store import open_store


def test_the_ledger_is_read_once_until_the_reading_ends(tmp_path: Path) -> None:
    store = OneReadingStore(counted := Mock(wraps=(real := open_store(str(tmp_path)))))
    for keep in (5, 6):  # At first there is no ledger.
        with store.one_reading():
            first, requests = ledger.read(store), len(counted.method_calls)
            latest = Ledger(real).append(Keep(keep))
            assert ledger.read(store) == first and len(counted.method_calls) == requests
        assert ledger.read(store) == latest != first


def test_a_writer_with_an_outdated_reading_appends_after_the_entry_that_it_has_missed(tmp_path: Path) -> None:
    store = OneReadingStore(real := open_store(str(tmp_path)))
    for entries in (2, 4):
        with store.one_reading():
            ledger.read(store)
            Ledger(real).append(Keep(5))
            assert Ledger(store).append(Keep(6)).head.number == entries
    assert not list(ledger.entries.problems(real))


def test_a_file_that_was_absent_or_has_been_written_is_read_again(tmp_path: Path) -> None:
    store = OneReadingStore(real := open_store(str(tmp_path)))
    with store.one_reading():
        assert store.get("a/file") is None and store.list("a") == []
        real.put("a/file", b"theirs")
        assert store.get("a/file") == b"theirs"
        store.put("a/file", b"ours")
        assert store.get("a/file") == b"ours" and store.list("a") == ["a/file"]
