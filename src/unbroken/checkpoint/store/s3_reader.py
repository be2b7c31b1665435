"""The process that answers the requests of data/s3_objects.py.

Each answer is a result, an error, whether that may pass, and the seconds that it has taken.
"""

import time
from contextlib import suppress
from functools import cache

from unbroken.checkpoint.store.base import Denied, StoreError
from unbroken.checkpoint.store.s3 import S3Store
from unbroken.data.helper_process import connection_to_parent
from unbroken.data.patterns import fixed_folder, matching_keys
from unbroken.errors import Refused


def main() -> None:
    parent = connection_to_parent("ub-s3-reader")
    with suppress(EOFError, ConnectionError):
        while True:
            kind, *arguments = parent.receive()
            began = time.monotonic()
            try:
                answer: object = _matching(*arguments) if kind == "matching" else _read(*arguments)
            except (StoreError, Refused) as error:
                parent.send((None, str(error), not isinstance(error, Denied | Refused), 0.0))
            else:
                parent.send((answer, "", False, time.monotonic() - began))


def _matching(pattern: str) -> list[tuple[str, int, str]]:
    bucket, keys = _split(pattern)
    found = {key: (size, tag) for key, size, tag in _store(bucket).list_versions(fixed_folder(keys))}
    return [(f"{bucket}/{key}", *found[key]) for key in matching_keys(keys, found)]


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
