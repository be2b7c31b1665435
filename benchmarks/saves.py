"""What a save costs a worker: the copy that training waits for, and the write that it does not wait for.

python benchmarks/saves.py [FOLDER]
"""

import statistics
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial

import torch

from unbroken.exact.parts import State
from unbroken.exact.tensors import tensor_digest
from unbroken.saves.shards import Contents, serialise, share_of, write_shard
from unbroken.saves.store import Store, open_store

MIB = 256


def milliseconds(work: Callable[[], object], clock: Callable[[], float]) -> str:
    times = []
    for _ in range(5):
        start = clock()
        work()
        times.append(1000 * (clock() - start))
    return f"{statistics.median(times):.0f} ({min(times):.0f} to {max(times):.0f})"


def snapshot(states: dict[str, State], replicas: int) -> list[tuple[bytes, Contents]]:
    return list(serialise(share_of(states, 0, replicas)))


def write(store: Store, shards: list[tuple[bytes, Contents]]) -> None:
    for number, (data, contents) in enumerate(shards):
        write_shard(store, f"saves/{number}", data, contents)


def main() -> None:
    torch.set_num_threads(1)
    states = {str(i): {f"{i}.{j}": torch.rand(1 << 20) for j in range(8)} for i in range(MIB // 32)}
    tensors = [tensor for state in states.values() for tensor in state.values()]
    print(f"A stage of {MIB} MiB. Milliseconds, median (range) of 5.")
    print("clone all, CPU:", milliseconds(lambda: [tensor.clone() for tensor in tensors], time.thread_time))
    print("hash all, CPU: ", milliseconds(lambda: list(map(tensor_digest, tensors)), time.thread_time))
    with tempfile.TemporaryDirectory(dir=sys.argv[1] if sys.argv[1:] else None) as folder:
        for replicas in (1, 2, 4, 8):
            copy = milliseconds(partial(snapshot, states, replicas), time.thread_time)
            written = milliseconds(partial(write, open_store(folder), snapshot(states, replicas)), time.monotonic)
            print(f"{replicas} replicas: copy, CPU: {copy}; hash and write, wall: {written}")


if __name__ == "__main__":
    main()
