"""The job's Python files as they were when the agent started. Checkers import these, and so ignore later edits.

So does a worker that starts after the loss's metrics have been edited.
"""

import linecache
import os
from contextlib import suppress
from importlib.machinery import SourceFileLoader
from importlib.util import decode_source
from pathlib import Path
from types import CodeType

from msgspec.structs import replace

from unbroken.numerics.digests import digest
from unbroken.preflight.fingerprint import PreflightResult


def read_sources(preflight: PreflightResult) -> dict[str, bytes]:
    """The job's Python files, by path. A file that has changed since the preflight is left out."""
    sources = {}
    for path, expected in preflight.sources.items():
        with suppress(OSError):
            if path.endswith(".py") and digest(source := Path(path).read_bytes()) == expected:
                sources[path] = source
    return sources


def import_from(sources: dict[str, bytes], preflight: PreflightResult) -> PreflightResult:
    """Makes this process import `sources` in place of their files. Returns `preflight` without those sources."""
    by_path = {os.path.abspath(path): source for path, source in sources.items()}
    from_disk = SourceFileLoader.get_code

    def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
        if (source := by_path.get(os.path.abspath(loader.path))) is None:
            return from_disk(loader, name)
        # TorchScript reads a function's source through this cache.
        linecache.cache[loader.path] = len(source), None, decode_source(source).splitlines(True), loader.path
        return compile(source, loader.path, "exec", dont_inherit=True)

    SourceFileLoader.get_code = get_code  # type: ignore[method-assign, assignment]
    return replace(preflight, sources={path: known for path, known in preflight.sources.items() if path not in sources})
