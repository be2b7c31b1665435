"""Tells the job's own modules from installed ones."""

import os
import re
import sys
import sysconfig
from functools import cache
from pathlib import Path

_STANDARD_LIBRARY = sysconfig.get_path("stdlib") + "/"


@cache
def is_own_module(name: str | None) -> bool:
    """Whether it is the job file, or another module that is no part of an installed package."""
    file = getattr(sys.modules.get(name or ""), "__file__", None)
    return bool(file) and is_own_file(str(name), str(file))


def is_own_file(name: str, file: str) -> bool:
    """The same for a module that need not have been imported."""
    if name == "unbroken_job":
        return True
    root = os.path.abspath(os.path.join(file, *[".."] * (1 + name.count(".") + file.endswith("__init__.py"))))
    if file.startswith(_STANDARD_LIBRARY) or root.endswith(("/site-packages", "/dist-packages")):
        return False
    return name.partition(".")[0] not in _installed_in(root)


@cache
def _installed_in(folder: str) -> set[str]:
    """The names that `pip install --target` has put there. The job's own modules may lie beside them."""
    records = (record.read_text(errors="replace") for record in Path(folder).glob("*.dist-info/RECORD"))
    return {name for record in records for name in re.findall(r"^\w+", record, re.MULTILINE)}
