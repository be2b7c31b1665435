"""The directory store against a disk that keeps only what was synced. The calls are real, and merely watched."""

import errno
import os
import stat
from collections.abc import Callable
from pathlib import Path

import pytest

from unbroken.checkpoint.store import StoreError
from unbroken.checkpoint.store.directory import DirectoryStore

_SHARD, _MANIFEST = "saves/step-1/shard", "saves/step-1/manifest.json"


class Disk:
    """By inode, a file's bytes or a folder's entries as of its last fsync."""

    def __init__(self, top: Path, patch: pytest.MonkeyPatch, skips: Callable[[int], bool]) -> None:
        self._top, self._skips = top.stat().st_ino, skips
        self._files: dict[int, bytes] = {}
        self._folders: dict[int, dict[str, int]] = {}
        self._fsync = os.fsync
        patch.setattr(os, "fsync", self._sync)
        for name in ("rename", "link"):
            patch.setattr(os, name, self._naming(getattr(os, name)))

    def after_power_loss(self, path: str) -> bytes | None:
        inode = self._top
        for name in path.split("/"):
            inode = self._folders.get(inode, {}).get(name, -1)
        return self._files.get(inode)

    def _sync(self, file: int) -> None:
        descriptor = file if isinstance(file, int) else file.fileno()
        status = os.fstat(descriptor)
        if self._skips(status.st_mode):
            return
        self._fsync(descriptor)
        if stat.S_ISDIR(status.st_mode):
            names = os.listdir(descriptor)
            self._folders[status.st_ino] = {name: os.stat(name, dir_fd=descriptor).st_ino for name in names}
        else:
            self._files[status.st_ino] = Path(f"/proc/self/fd/{descriptor}").read_bytes()

    def _naming(self, real: Callable[..., None]) -> Callable[..., None]:
        """A name may reach the disk at any moment, so the bytes have to be there first."""

        def name(source: str, target: str, src_dir_fd: int, dst_dir_fd: int) -> None:
            status = os.stat(source, dir_fd=src_dir_fd)
            assert len(self._files.get(status.st_ino, b"")) == status.st_size, f"{target} could be torn"
            real(source, target, src_dir_fd=src_dir_fd, dst_dir_fd=dst_dir_fd)

        return name


def exercise(top: Path, patch: pytest.MonkeyPatch, skips: Callable[[int], bool]) -> None:
    disk, store = Disk(top, patch, skips), DirectoryStore(str(top / "new" / "run"))
    store.make_root()
    for path, write, data in (
        (_SHARD, store.put, b"1"),
        (_SHARD, store.put, b"22"),
        (_MANIFEST, store.create, b"333"),
    ):
        write(path, data)
        assert disk.after_power_loss(f"new/run/{path}") == data, f"{path} could be lost"
    store.delete(_MANIFEST)
    assert disk.after_power_loss(f"new/run/{_MANIFEST}") is None, "a deleted file could come back"


def test_what_a_call_has_done_survives_a_power_loss(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    exercise(tmp_path, monkeypatch, lambda _: False)


@pytest.mark.parametrize(("skips", "harm"), [(stat.S_ISREG, "torn"), (stat.S_ISDIR, "lost")])
def test_a_missing_fsync_is_caught(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, skips: Callable[[int], bool], harm: str
) -> None:
    with pytest.raises(AssertionError, match=f"could be {harm}"):
        exercise(tmp_path, monkeypatch, skips)


def test_the_retry_of_a_write_whose_folder_was_not_synced_makes_the_entry_anew(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """Linux marks the pages of a failed fsync as clean, so a second fsync succeeds without writing them."""

    def fail_for_folders(file: int) -> None:
        if isinstance(file, int) and stat.S_ISDIR(os.fstat(file).st_mode):
            raise OSError(errno.EIO, "Input/output error")

    store = DirectoryStore(str(tmp_path))
    with monkeypatch.context() as patch, pytest.raises(StoreError):
        patch.setattr(os, "fsync", fail_for_folders)
        store.create(_MANIFEST, b"1")
    with (tmp_path / _MANIFEST).open() as unsynced:
        assert not store.create(_MANIFEST, b"1")
        assert (tmp_path / _MANIFEST).stat().st_ino != os.fstat(unsynced.fileno()).st_ino
    assert not store.create(_MANIFEST, b"12") and store.get(_MANIFEST) == b"1"
