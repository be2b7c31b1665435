"""Reads what a cluster of 0.2 has left in etcd about a --dir. It counts until the first launch there."""

from typing import NamedTuple

from unbroken.comm.etcd import Etcd
from unbroken.comm.sockets import Keys
from unbroken.strict_json import decode_or_none


class OlderEntry(NamedTuple):
    """A run, and the last checkpoint that it has reported."""

    run: str
    timeline: int = 0
    step: int = 0
    provisional: bool = False
    displaced: str = ""
    alone: bool = False
    unsaved: object = None


def read_older_entry(etcd: Etcd, keys: Keys) -> OlderEntry | None:
    """`keys` are those of the token and the --dir."""
    stored = etcd.get(f"/unbroken/directories/{keys.sign(b'directory').hex()[:32]}")
    return decode_or_none(keys.unseal(b"registered", stored.value), OlderEntry) if stored else None
