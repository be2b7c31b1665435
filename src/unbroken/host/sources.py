"""The job's Python files as they were at the host's start. Checkers import these, and so ignore later edits."""

import linecache
import os
from contextlib import suppress
from importlib.machinery import SourceFileLoader
from importlib.util import decode_source
from pathlib import Path
from types import CodeType

from msgspec.structs import replace

from unbroken.exact.digests import digest
from unbroken.exact.identity import Survey


def read_sources(survey: Survey) -> dict[str, bytes]:
    """By path. A file that has changed since the preflight is left out."""
    sources = {}
    for path, expected in survey.sources.items():
        with suppress(OSError):
            if path.endswith(".py") and digest(source := Path(path).read_bytes()) == expected:
                sources[path] = source
    return sources


def import_from(sources: dict[str, bytes], survey: Survey) -> Survey:
    """From now on this process imports `sources` in place of their files. Returns `survey` with only the others."""
    by_path = {os.path.abspath(path): source for path, source in sources.items()}
    from_disk = SourceFileLoader.get_code

    def get_code(loader: SourceFileLoader, name: str) -> CodeType | None:
        if (source := by_path.get(os.path.abspath(loader.path))) is None:
            return from_disk(loader, name)
        # TorchScript reads a function's source through this cache.
        linecache.cache[loader.path] = len(source), None, decode_source(source).splitlines(True), loader.path
        return compile(source, loader.path, "exec", dont_inherit=True)

    SourceFileLoader.get_code = get_code  # type: ignore[method-assign, assignment]
    return replace(survey, sources={path: known for path, known in survey.sources.items() if path not in sources})
