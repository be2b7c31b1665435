"""Times a checkpoint's upload to S3 and its restore over a thin link, beside what the link's rate allows.

sudo python benchmarks/thin_link.py --mbit 3 --workers 1 --shards 4 --mib 4

It needs `ip` and `tc`, and slows only network namespaces of its own. It times the installed version of Unbroken.
"""

import argparse
import ctypes
import json
import multiprocessing
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from harness.memory_s3 import memory_s3

JOB = Path(__file__).with_name("jobs") / "many_shards.py"
UNBROKEN = [sys.executable, "-m", "unbroken"]
RUN = "s3://runs/run"
CLONE_NEWNET = 0x40000000
WIRE_BITS_PER_BYTE = 8 * 1514 / 1448


def leave_the_network() -> None:
    """Moves this process into a new network namespace."""
    if ctypes.CDLL(None).unshare(CLONE_NEWNET):
        sys.exit("This needs root.")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def at_both_ends(line: str) -> list[str]:
    """Runs a command here and beside the server, with `{}` as 1 and 2. Returns their output."""
    (server,) = multiprocessing.active_children()
    lines = line.format(1), f"nsenter --target {server.pid} --net {line.format(2)}"
    return [subprocess.check_output(one.split(), text=True) for one in lines]


def link_to_the_server() -> None:
    (server,) = multiprocessing.active_children()
    subprocess.run(f"ip link add thin type veth peer name thin netns {server.pid}".split(), check=True)
    at_both_ends("ip address add 10.0.0.{}/24 dev thin")
    at_both_ends("ip link set thin up")
    os.environ["AWS_ENDPOINT_URL"] = os.environ["AWS_ENDPOINT_URL"].replace("0.0.0.0", "10.0.0.2")


def bytes_sent() -> int:
    return sum(json.loads(queues)[0]["bytes"] for queues in at_both_ends("tc -s -j qdisc show dev thin"))


def time_between(first: str, last: str, command: list[str], options: argparse.Namespace) -> str:
    """Runs the command, with the link thin from its event `first` to its event `last`."""
    size, began, result = options.workers * options.shards * options.mib << 20, 0.0, "did not end"
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as host:
        assert host.stdout
        for event in map(json.loads, host.stdout):
            if event["event"] == first and not began:
                at_both_ends(f"tc qdisc add dev thin root tbf rate {options.mbit}mbit burst 70kb latency 100ms")
                began = time.monotonic()
            elif event["event"] == last:
                seconds, limit = time.monotonic() - began, size * WIRE_BITS_PER_BYTE / options.mbit / 1e6
                traffic = f"{bytes_sent() / size:.2f} times the bytes"
                result = f"{seconds:.0f} s for {limit:.0f} ({seconds / limit:.2f}), {traffic}"
                at_both_ends("tc qdisc del dev thin root")
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mbit", type=float, default=3)
    parser.add_argument("--workers", type=int, default=1, help="each is a stage, and all share the link")
    parser.add_argument("--shards", type=int, default=4, help="for each worker")
    parser.add_argument("--mib", type=int, default=4, help="of each shard")
    parser.add_argument("--only", choices=["upload", "restore"])
    options = parser.parse_args()
    leave_the_network()
    settings = {"layers": options.workers, "tensors": 8 + options.shards, "numbers": options.mib << 18, "pace": 0.0}
    job = [str(JOB), *(f"--set={name}={value}" for name, value in settings.items())]
    flags = f"--dir {RUN} --workers {options.workers} --stages {options.workers} --save-every 1h --dashboard off --json"
    with memory_s3("0.0.0.0") as (variables, delay), tempfile.TemporaryDirectory() as reference:
        os.environ.update(variables)
        delay.value = 0.01
        leave_the_network()
        link_to_the_server()
        for steps, name, first, last in (1, "upload", "layout", "saved"), (2, "restore", "started", "restored"):
            command = [*UNBROKEN, "run", *job, f"--set=steps={steps}", *flags.split()]
            if options.only in (name, None):
                print(f"The {name}: {time_between(first, last, command, options)}.", flush=True)
            else:
                subprocess.run(command, capture_output=True, check=True)
        subprocess.run([*UNBROKEN, "reference", *job, "--set=steps=2", "--dir", reference], capture_output=True)
        subprocess.run([*UNBROKEN, "verify", RUN, "--against", reference], stdout=subprocess.DEVNULL, check=True)


if __name__ == "__main__":
    main()
