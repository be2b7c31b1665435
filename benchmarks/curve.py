"""What does encryption cost? Sends bytes over loopback with and without CURVE, and counts both ends' CPU time.

python benchmarks/curve.py
"""

import statistics
import time

import zmq

_TOTAL = 256 << 20
_WINDOW = 16
_ROUNDS = 5


def cpu_seconds(size: int, count: int, curve: bool) -> float:
    with zmq.Context() as here, zmq.Context() as there, here.socket(zmq.PULL) as pull, there.socket(zmq.PUSH) as push:
        if curve:
            push.curve_serverkey, pull.curve_secretkey = zmq.curve_keypair()
            push.curve_publickey, push.curve_secretkey = zmq.curve_keypair()
            pull.curve_server = True
        push.connect(f"tcp://127.0.0.1:{pull.bind_to_random_port('tcp://127.0.0.1')}")
        data = b"x" * size
        push.send(data)
        pull.recv()
        start = time.process_time()
        for _ in range(count // _WINDOW):
            for _ in range(_WINDOW):
                push.send(data, copy=False)
            for _ in range(_WINDOW):
                pull.recv(copy=False)
        return time.process_time() - start


def main() -> None:
    print("frame bytes | plain ns a byte (range) | CURVE ns a byte (range)")
    for size in (256, 16 << 10, 256 << 10, 4 << 20):
        count = min(_TOTAL // size, 32_000)
        rounds = [[1e9 * cpu_seconds(size, count, c) / (size * count) for c in (False, True)] for _ in range(_ROUNDS)]
        cells = [f"{statistics.median(c):.2f} ({min(c):.2f}-{max(c):.2f})" for c in zip(*rounds, strict=True)]
        print(size, *cells, sep=" | ")


if __name__ == "__main__":
    main()
