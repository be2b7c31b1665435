"""Tells a mount point that is still bare from a place where a new run may begin."""

import os
import re
import socket
import tempfile
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

from unbroken.checkpoint.store import StoreError
from unbroken.comm.etcd_member import Member

_FSTAB, _SYSTEMD_UNITS = Path("/etc/fstab"), Path("/etc/systemd/system")
_EXPORTS = Path("/var/lib/nfs/etab")
"""What this machine's NFS server exports."""
_ROOT, _TEMPORARY = Path("/"), ("/tmp", "/var/tmp")


def require_configured_mounts(directory: str) -> None:
    """Raises `StoreError` if this machine is set up to mount something at or above --dir, and has not done so."""
    if directory.startswith("s3://"):
        return
    paths = Path(os.path.abspath(directory)), Path(os.path.realpath(directory))
    folders = {folder for path in paths for folder in (path, *path.parents[:-1])}
    mounted = {mount.mountpoint for mount in psutil.disk_partitions(all=True)}
    for point, source in _configured_mounts():
        if point in folders and os.path.realpath(point) not in mounted:  # Other mounts may hang, so none is touched.
            raise StoreError(
                f"{directory} lies on {point}, which is in {source} but not mounted: check that it is mounted. "
                "To use the disk beneath it, take it out of that file."
            )


def refuse_a_bare_mount_point(directory: str, etcd: str) -> None:
    """Raises `StoreError` for a host of several machines whose --dir would begin in an empty folder of its own disk.

    That is how a mount looks that a script has yet to make. Nobody mounts a store in a folder for temporary files,
    and a host that exports the folder has the store itself.
    """
    if directory.startswith("s3://") or all(map(_is_loopback, etcd.split(","))):
        return
    path = Path(os.path.realpath(directory))
    if any(path.is_relative_to(os.path.realpath(folder)) for folder in (tempfile.gettempdir(), *_TEMPORARY)):
        return
    if any(path.is_relative_to(_unescaped(fields[0])) for fields in map(str.split, _lines(_EXPORTS)) if fields):
        return
    with suppress(OSError):  # The store reports a path that cannot be read.
        folder = next(folder for folder in (path, *path.parents) if folder.exists())
        if folder.stat().st_dev == _ROOT.stat().st_dev and not any(folder.iterdir()):
            raise StoreError(
                f"{folder} is an empty folder on this machine's own disk, and etcd is on the network: check that "
                f"the store is mounted. To begin a run on this disk, first do `touch {folder / '.not-a-mount'}`."
            )


def mount_of(directory: str) -> str:
    """Names the place that --dir leads to on this machine. That changes if a mount is missing."""
    if directory.startswith("s3://"):
        return os.environ.get("AWS_ENDPOINT_URL", "")
    path = Path(os.path.realpath(directory))
    mounts = [mount[:3] for mount in psutil.disk_partitions(all=True) if path.is_relative_to(mount.mountpoint)]
    return f"{socket.gethostname()} {path} {mounts}"


def _configured_mounts() -> Iterator[tuple[Path, Path]]:
    """Each mount point, with the file that names it. A systemd unit counts only if it is enabled."""
    for fields in map(str.split, _lines(_FSTAB)):
        if len(fields) > 1 and not fields[0].startswith("#") and fields[1].startswith("/"):
            yield Path(_unescaped(fields[1])), _FSTAB
    for unit in (*_SYSTEMD_UNITS.glob("*.wants/*.mount"), *_SYSTEMD_UNITS.glob("*.requires/*.mount")):
        for name, _, point in (line.partition("=") for line in _lines(unit)):
            if name.strip() == "Where":
                yield Path(point.strip()), unit


def _unescaped(field: str) -> str:
    return re.sub(r"\\([0-7]{3})", lambda escape: chr(int(escape[1], 8)), field)


def _is_loopback(endpoint: str) -> bool:
    with suppress(OSError):
        return socket.gethostbyname(Member(endpoint.strip(), "").address[0]).startswith(("127.", "0."))
    return False


def _lines(file: Path) -> list[str]:
    with suppress(OSError):
        return os.fsdecode(file.read_bytes()).splitlines()
    return []
