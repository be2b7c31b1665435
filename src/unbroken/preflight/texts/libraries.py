"""Pins the libraries that a job's code imports: each by its version, and a small one by its files too.

A user's own package may be edited and installed again under the same version.
"""

import importlib.util
import sys
from collections.abc import Iterator
from contextlib import suppress
from functools import cache
from itertools import islice
from pathlib import Path

from unbroken.numerics.digests import digest
from unbroken.own_modules import is_own_file
from unbroken.preflight.texts.changes import Text

_MOST_FILES = 300
"""A larger library takes too long to read, and may have files that differ between its builds, as NumPy has."""


def library_texts(names: set[str]) -> dict[str, Text]:
    texts = {}
    for name in sorted(names - sys.stdlib_module_names - {"torch", "unbroken"}):
        if isinstance(version := getattr(sys.modules.get(name), "__version__", None), str):
            texts[f"the version of {name}"] = Text("library", str(version), str(version), shown=str(version))
        with suppress(ImportError, ValueError, OSError):
            if not _is_large(name) and (files := sorted(_python_files(name))):
                hashed = digest(b"".join(file.read_bytes() for file in files))
                texts[f"the library {name}"] = Text("module", hashed, hashed)
    return texts


@cache
def _is_large(name: str) -> bool:
    """Cached, since the survey asks for each layer."""
    return any(islice(_python_files(name), _MOST_FILES, None))


def _python_files(name: str) -> Iterator[Path]:
    """Nothing is imported. The job's own modules are left out, since their comments may change."""
    if not (spec := importlib.util.find_spec(name)):
        return
    for file in [f"{folder}/__init__.py" for folder in spec.submodule_search_locations or ()] or [spec.origin or ""]:
        if file.endswith(".py") and not is_own_file(name, file):
            yield from Path(file).parent.rglob("*.py") if spec.submodule_search_locations else [Path(file)]
