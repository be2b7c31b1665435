"""Runs a command as a node: in its network namespace, with its own host name, mounts and shared memory.

usage: enter.py NAME [STORE MOUNTPOINT] -- COMMAND...
"""

import ctypes
import os
import sys

libc = ctypes.CDLL(None, use_errno=True)
NEWNS, NEWUTS, NEWNET, BIND = 0x20000, 0x4000000, 0x40000000, 0x1000
split = sys.argv.index("--")
name, *store = sys.argv[1:split]
failed = libc.setns(os.open(f"/run/netns/{name}", os.O_RDONLY), NEWNET) or libc.unshare(NEWNS | NEWUTS)
failed = failed or libc.sethostname(name.encode(), len(name)) or libc.mount(b"tmpfs", b"/dev/shm", b"tmpfs", 0, None)
if store:
    failed = failed or libc.mount(store[0].encode(), store[1].encode(), None, BIND, None)
if failed:
    sys.exit(f"Cannot enter {name}: {os.strerror(ctypes.get_errno())}")
os.setsid()
os.nice(-os.nice(0))  # The recorder runs at a raised priority. Nodes do not.
os.execvp(sys.argv[split + 1], sys.argv[split + 1 :])
