"""Imports PyTorch before the rest of Unbroken, whose objects then fill the gaps that PyTorch's garbage leaves."""

import gc
import linecache
import os

from unbroken.torch_private import leave_triton_unloaded


def import_pytorch() -> None:
    leave_triton_unloaded()
    for name in list(filter(os.path.isfile, linecache.cache)):  # PyTorch has read some of its own sources.
        del linecache.cache[name]
    gc.collect()
    gc.freeze()  # The next collection need not look at these again.
