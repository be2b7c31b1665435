"""Races lossless encodings on the samples of packing_samples.py. journal/packing.md has the results.

pip install zstandard blosc
python benchmarks/packing.py FOLDER

The cost is the CPU time to encode and decode, with the addition for sums, plus the price of the bytes that are left.
"""

import statistics
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import blosc
import numpy
import torch
import zstandard

from unbroken.wire import packing

NS_PER_BYTE = 15
"""Sender and receiver together, as measured on one-core virtual machines."""
Codec = tuple[Callable[[numpy.ndarray], bytes], Callable[[bytes, numpy.ndarray], object]]


def take(data: bytes, out: numpy.ndarray) -> None:
    values = numpy.frombuffer(data, out.dtype)
    numpy.add(out, values, out=out) if out.dtype == numpy.int64 else numpy.copyto(out, values)


def unpack(data: bytes, out: numpy.ndarray, how: Callable[..., bool] = packing.kernel.unpack) -> None:
    how(data, out.itemsize, out.view("u1"), out.view("u1") if out.dtype == numpy.int64 else None)


def pack(values: numpy.ndarray) -> bytes:
    return packing.pack_memory(values.view("u1"), values.itemsize)


def shuffled(name: str, shuffle: int) -> Codec:
    def encode(values: numpy.ndarray) -> bytes:
        return blosc.compress(values.view("u1").data, values.itemsize, 1, shuffle, name)

    return encode, lambda data, out: take(blosc.decompress(data), out)


CODECS: dict[str, Codec] = {
    "raw": (lambda values: values.view("u1"), take),
    "bit-packing": (pack, unpack),
    "unpacked by NumPy": (pack, partial(unpack, how=packing._unpack_with_numpy)),
    "zstd": (partial(zstandard.compress, level=1), lambda data, out: take(zstandard.decompress(data), out)),
    "byte shuffle, zstd": shuffled("zstd", blosc.SHUFFLE),
    "bit shuffle, lz4": shuffled("lz4", blosc.BITSHUFFLE),
}


def nanoseconds(work: Callable[[], object]) -> float:
    times = []
    for _ in range(7):
        start = time.thread_time_ns()
        work()
        times.append(time.thread_time_ns() - start)
    return statistics.median(times)


def main(folder: Path) -> None:
    blosc.set_nthreads(1)
    print("For each element: bytes, ns in the codec, and the cost in ns")
    print("| | " + " | ".join(CODECS) + " |")
    for file in sorted(folder.glob("*.pt")):
        for name, tensor in torch.load(file).items():
            values, cells = tensor.flatten().numpy(), []
            values = values[: len(values) // 64 * 64]
            for encode, decode in CODECS.values():
                decode(data := encode(values), out := numpy.zeros_like(values))
                assert out.tobytes() == values.tobytes()
                spent = nanoseconds(partial(encode, values)) + nanoseconds(partial(decode, data, out))
                size, spent = len(data) / len(values), spent / len(values)
                cells.append(f"{size:.2f} / {spent:.1f} / {spent + NS_PER_BYTE * size:.0f}")
            print(f"| {file.stem}, {name} | " + " | ".join(cells) + " |")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
