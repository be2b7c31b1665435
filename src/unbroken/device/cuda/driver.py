"""What Unbroken asks CUDA's driver directly. Run as a script, this file prints the visible GPUs as JSON.

A process that has started the driver cannot fork any that computes on a GPU. So gpus.py runs this in a new process.
"""

import ctypes
import json
from contextlib import suppress

LIBRARY = "libcuda.so.1"
_NOT_INITIALIZED = 3


def has_started() -> bool:
    """Whether anything in this process has started the driver. The question does not."""
    with suppress(OSError):
        return bool(ctypes.CDLL(LIBRARY).cuDeviceGetCount(ctypes.byref(ctypes.c_int())) != _NOT_INITIALIZED)
    return False


def _list_gpus() -> list[tuple[str, int]] | str:
    """Each GPU's name and its bytes of memory, or else why there is none."""
    try:
        driver = ctypes.CDLL(LIBRARY)
    except OSError:
        return "this host has no NVIDIA driver"
    count, found = ctypes.c_int(), []
    status = driver.cuInit(0) or driver.cuDeviceGetCount(ctypes.byref(count))
    for index in range(count.value):
        gpu, name, memory = ctypes.c_int(), ctypes.create_string_buffer(256), ctypes.c_size_t()
        status = status or driver.cuDeviceGet(ctypes.byref(gpu), index)
        status = status or driver.cuDeviceGetName(name, len(name), gpu)
        status = status or driver.cuDeviceTotalMem_v2(ctypes.byref(memory), gpu)
        found.append((name.value.decode(errors="replace"), memory.value))
    if status or not found:
        return f"this host's NVIDIA driver shows none (its status is {status})"
    return found


if __name__ == "__main__":
    print(json.dumps(_list_gpus()))
