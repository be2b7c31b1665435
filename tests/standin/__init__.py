"""An accelerator for tests on hosts that have none. It computes with the CPU's kernels, and fails where CUDA would:

- on tensors of two devices in one operation, and on a device's address that the host reads;
- on a copy to the host that is read before anything has waited for it, which holds junk until then;
- on any use in a fork of a process that has started the driver;
- on random numbers if only the CPU was seeded;
- and on request, on any wait for the device, with a spoilt context, or with a kernel that hangs.

It cannot show speeds, races between streams, or whether CUDA's kernels repeat their bits.

| file | stands in for |
|---|---|
| driver.c | libcuda.so.1 |
| backend.cpp | PyTorch's CUDA back end |
| runtime.py | `torch.cuda` |
| device.py | Triton. All other code is the product's `CudaDevice`. |

`python -m tests.standin` builds it, and prints the variables with which `--device cuda` uses it.
"""

import fcntl
import hashlib
import os
import subprocess
from functools import cache
from importlib import metadata, util
from pathlib import Path

HERE = Path(__file__).parent
ROOT = HERE.parents[1]


@cache
def build() -> Path:
    """Returns the folder of the two libraries. Building them takes half a minute, so they are kept in build/."""
    sources = b"".join((HERE / name).read_bytes() for name in ("driver.c", "backend.cpp"))
    folder = ROOT / "build" / f"standin-{metadata.version('torch')}-{hashlib.sha256(sources).hexdigest()[:8]}"
    folder.mkdir(parents=True, exist_ok=True)
    with open(folder / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (folder / "backend.so").exists():
            _compile(folder)
    return folder


def _compile(folder: Path) -> None:
    torch, driver = Path(util.find_spec("torch").origin).parent, folder / "libcuda.so.1"
    shared = ["-O1", "-shared", "-fPIC"]
    subprocess.run(["gcc", *shared, "-Wl,-soname,libcuda.so.1", HERE / "driver.c", "-o", driver], check=True)
    libraries = [driver, f"-L{torch}/lib", "-lc10", "-ltorch_cpu"]
    command = ["g++", "-std=c++20", *shared, f"-I{torch}/include", HERE / "backend.cpp", *libraries]
    subprocess.run([*command, "-o", folder / "unfinished.so"], check=True)
    (folder / "unfinished.so").rename(folder / "backend.so")


def environment(gpus: int = 1) -> dict[str, str]:
    """The variables for a process that is to see this many stand-ins in place of GPUs."""

    def first_in(variable: str, folder: Path) -> str:
        return os.pathsep.join(filter(None, [str(folder), os.environ.get(variable)]))

    return {
        "UNBROKEN_CUDA_CLASS": "tests.standin.device:StandInDevice",
        "PYTHONPATH": first_in("PYTHONPATH", ROOT),
        "LD_LIBRARY_PATH": first_in("LD_LIBRARY_PATH", build()),
        "STANDIN_BACKEND": str(build() / "backend.so"),
        "STANDIN_GPUS": str(gpus),
        "CUDA_VISIBLE_DEVICES": ",".join(map(str, range(gpus))),
    }
