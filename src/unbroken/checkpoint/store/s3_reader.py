"""The process that answers the requests of data/s3_objects.py. An answer that is a text is an error."""

import fnmatch
import re
from contextlib import suppress
from functools import cache

from unbroken.checkpoint.store.base import StoreError
from unbroken.checkpoint.store.s3 import S3Store
from unbroken.data.helper_process import connection_to_parent
from unbroken.errors import Refused


def main() -> None:
    parent = connection_to_parent("ub-s3-reader")
    with suppress(EOFError, ConnectionError):
        while True:
            kind, *arguments = parent.receive()
            try:
                answer: object = _matching(*arguments) if kind == "matching" else _read(*arguments)
            except (StoreError, Refused) as error:
                answer = str(error)
            parent.send(answer)


def _matching(pattern: str) -> list[tuple[str, int, str]]:
    bucket, keys = _split(pattern)
    folder = re.split(r"[*?[]", keys)[0].rpartition("/")[0]
    found = _store(bucket).list_versions(folder)
    return [(f"{bucket}/{key}", size, tag) for key, size, tag in found if _matches(key.split("/"), keys.split("/"))]


def _matches(names: list[str], patterns: list[str]) -> bool:
    """As in `glob`: only `**` spans folders."""
    if not (names and patterns):
        return names == patterns
    if patterns[0] == "**":
        return len(patterns) == 1 or _matches(names, patterns[1:]) or _matches(names[1:], patterns)
    return fnmatch.fnmatchcase(names[0], patterns[0]) and _matches(names[1:], patterns[1:])


def _read(url: str, version: str, start: int, stop: int) -> bytes:
    bucket, key = _split(url)
    return _store(bucket).get_part_of_version(key, version, start, stop)


def _split(url: str) -> tuple[str, str]:
    bucket, _, key = url.removeprefix("s3://").partition("/")
    return f"s3://{bucket}", key


@cache
def _store(bucket: str) -> S3Store:
    return S3Store(bucket)


if __name__ == "__main__":
    main()
