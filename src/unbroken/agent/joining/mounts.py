"""Tells a mount point that is still bare from a place where a new run may begin."""

import os
import re
import socket
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

from unbroken.checkpoint.store import StoreError

_FSTAB, _SYSTEMD_UNITS = Path("/etc/fstab"), Path("/etc/systemd/system")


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
            point = re.sub(r"\\([0-7]{3})", lambda escape: chr(int(escape[1], 8)), fields[1])
            yield Path(point), _FSTAB
    for unit in (*_SYSTEMD_UNITS.glob("*.wants/*.mount"), *_SYSTEMD_UNITS.glob("*.requires/*.mount")):
        for name, _, point in (line.partition("=") for line in _lines(unit)):
            if name.strip() == "Where":
                yield Path(point.strip()), unit


def _lines(file: Path) -> list[str]:
    with suppress(OSError):
        return os.fsdecode(file.read_bytes()).splitlines()
    return []
