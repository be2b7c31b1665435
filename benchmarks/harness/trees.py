"""Prepares another revision of Unbroken, so that it can be timed beside this one.

`make cluster-bundle TREES=31758e7` runs this module, which prints the folder of each revision.
"""

import compileall
import subprocess
import sys
from pathlib import Path

from harness.settings import ROOT

_NEEDED = ("src", "examples", "pyproject.toml", "README.md")


def source_tree(name: str) -> Path:
    """Resolves a folder that contains src/, or unpacks a git revision under build/trees, and builds its C kernels."""
    tree = Path(name).resolve() if (Path(name) / "src").is_dir() else _unpack(name)
    sources = list((tree / "src").rglob("*.c"))
    if sources and not any((tree / "src").rglob("*.so")):  # Without the kernels it would train slowly.
        argv = [sys.executable, "-c", "import setuptools; setuptools.setup()", "build_ext", "--inplace"]
        built = subprocess.run(argv, cwd=tree, capture_output=True, text=True, check=False)
        if not any((tree / "src").rglob("*.so")):
            sys.exit(f"The C kernels of {tree} could not be built. Install a C compiler.\n{built.stderr}")
    compileall.compile_dir(tree / "src", quiet=1)  # As pip does. Otherwise each start might compile the sources.
    return tree


def _unpack(name: str) -> Path:
    found = subprocess.run(["git", "-C", ROOT, "rev-parse", "--short", f"{name}^{{commit}}"], capture_output=True)
    if found.returncode:
        sys.exit(f"{name} is neither a folder with src/ in it nor a git revision.")
    revision = found.stdout.decode().strip()
    tree = ROOT / "build" / "trees" / revision
    (tree / "benchmarks").mkdir(parents=True, exist_ok=True)
    archive = subprocess.run(["git", "-C", ROOT, "archive", revision, *_NEEDED], capture_output=True, check=True)
    subprocess.run(["tar", "-x", "-C", tree], input=archive.stdout, check=True)
    (tree / "benchmarks" / "COMMIT").write_text(revision)
    return tree


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        print(source_tree(argument))
