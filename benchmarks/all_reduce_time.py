"""Times one all-reduce among processes that stand for some hosts.  Usage: MEMBERS HOSTS ELEMENTS DELAY_MS

Messages between hosts go over loopback, packed and encrypted, and are delivered DELAY_MS after they have arrived.
"""

import inspect
import multiprocessing
import os
import statistics
import sys
import tempfile
import threading
import time
from pathlib import Path

import torch

from unbroken.comm.all_reduce import AllReduce
from unbroken.comm.settings import Cadence, Settings
from unbroken.comm.sockets import Keys, Network
from unbroken.comm.transport import Transport
from unbroken.device.arithmetic import Arithmetic
from unbroken.device.interface import get_device
from unbroken.numerics.accumulator import Bucket
from unbroken.numerics.job_file import JobFile
from unbroken.numerics.layer_state import LayerState, Trainable
from unbroken.plan.layout import LayoutConfig

MEMBERS, HOSTS, ELEMENTS, DELAY_MS = (int(float(word)) for word in sys.argv[1:])
IS_NEW = "shared" in inspect.signature(Bucket).parameters
HOST_OF = {f"h{rank % HOSTS}-{rank}-0": f"h{rank % HOSTS}" for rank in range(MEMBERS)}


def member(me, top, barrier, addresses):
    torch.set_num_threads(1)
    (folder := Path(top, HOST_OF[me])).mkdir(exist_ok=True)
    where = {"bind": "127.0.0.1", "advertise": "127.0.0.1", "folder": str(folder)}
    job, config = JobFile("", (), Arithmetic()), LayoutConfig(1, None, "auto")
    transport = Transport(Network(Keys("t", "r"), Settings(job, "", 1, config, 0, 60, Cadence(), "zeromq", **where)), me, 60)
    addresses[me], deliver = transport.address, transport._deliver

    def delayed(generation, key, message):
        if DELAY_MS and HOST_OF[key[-1]] != HOST_OF[me]:
            threading.Timer(DELAY_MS / 1000, deliver, (generation, key, message)).start()
        else:
            deliver(generation, key, message)

    transport._deliver = delayed
    barrier.wait()
    transport.connect(0, dict(addresses), HOST_OF)
    state = LayerState("0", {}, dict, [Trainable("w", torch.nn.Parameter(torch.zeros(ELEMENTS)))], None)
    bucket = Bucket([state], MEMBERS, get_device("cpu"), True, *[HOSTS < MEMBERS] * IS_NEW)
    all_reduce = AllReduce(transport, 0, "0", list(HOST_OF), bucket, *[[HOST_OF, {}]] * IS_NEW)
    gradient, rows = torch.randn(ELEMENTS), []
    for seq in range(7):
        began = time.perf_counter()
        bucket.clear(False)
        cleared = time.perf_counter()
        get_device("cpu").add_gradients([(bucket.views[0].sum, gradient)], 0, 0)
        barrier.wait()
        wall, processor = time.perf_counter(), time.process_time()
        list(all_reduce.run(seq))
        rows.append((cleared - began, time.perf_counter() - wall, time.process_time() - processor))
        barrier.wait()
    if me == "h0-0-0":
        peak = int(Path("/proc/self/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
        times = (round(1000 * statistics.median(column), 1) for column in zip(*rows, strict=True))
        print(*sys.argv[1:], "clear, wall, processor ms:", *times, "MiB:", peak, flush=True)
    os._exit(0)


with tempfile.TemporaryDirectory() as top, multiprocessing.Manager() as manager:
    shared = top, multiprocessing.Barrier(MEMBERS), manager.dict()
    processes = [multiprocessing.Process(target=member, args=(me, *shared)) for me in HOST_OF]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
