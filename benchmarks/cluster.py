"""Measures Unbroken and PyTorch's own pipelining on separate hosts. Network cuts need root.

Start the same command on every host, with the same UNBROKEN_TOKEN and the host's own --index:

python benchmarks/cluster.py cluster-64 --index 3 --hosts w0,...,w63,store --serve --out logs \\
    --compare now= old=build/trees/31758e7 1f1b
python benchmarks/cluster.py cluster-512 --index 3 --hosts w0,...,w511,c0,c1,store --serve --out logs --plan PLAN.jsonl
python benchmarks/cluster.py large-model --index 3 --hosts w0,...,w21,spare,store --serve --out logs

--hosts lists the workers, then any coordinator-only hosts, and last the host of etcd and the store. That host verifies
and records each run, and ends by printing every contender's share of the ideal. `Run` in harness/cluster/plan.py
describes a line of a plan. For more figures, gather all hosts' logs and give them to `report.py cluster`.

To try a command at a small size on one machine, replace --index, --hosts and --serve with --rehearse HOSTS (as root):

python benchmarks/cluster.py short-64 --rehearse 3 --workers 2 --stages 2 --set batch=32 --rounds 1 --out build/logs
"""

import os
import secrets
import signal
import socket
import subprocess
import sys
import time
from argparse import ArgumentParser, Namespace, RawDescriptionHelpFormatter
from contextlib import ExitStack
from pathlib import Path

from harness.cluster import large_model, series
from harness.cluster.services import BUCKET, ETCD_PORT, serving, store_variables
from harness.machine import choose_gemm, signal_tree
from harness.settings import add_setting_flags, chosen_setting
from unbroken.chaos.network import VirtualNetwork


def parse_flags() -> Namespace:
    parser = ArgumentParser(description=__doc__, formatter_class=RawDescriptionHelpFormatter)
    add_setting_flags(parser)
    add = parser.add_argument
    add("--hosts", type=lambda text: text.split(","), metavar="A,B,C", help="the names or addresses of all hosts")
    add("--index", type=int, help="this host's position in --hosts, from 0")
    add("--rehearse", type=int, metavar="HOSTS", help="start that many hosts here, each in a network namespace")
    add("--out", type=Path, required=True, help="a folder for this host's logs")
    # --serve spares you setting up etcd and a store; that gain was not measured. It is off because it takes a host.
    # Turn it on if the cluster has neither (journal/cluster-64.md).
    add("--serve", action="store_true", help="the last host starts etcd and a store, instead of --etcd and --dir")
    add("--etcd", metavar="A:PORT")
    add("--dir", help="a new location for each series. Every run gets a folder in it")
    add("--flag", action="append", default=[], metavar="=--NAME=VALUE", help="an extra flag for `unbroken join`")
    add = parser.add_argument_group("a series of runs (every setting but large-model)").add_argument
    add("--compare", nargs="+", default=["unbroken="], help='"NAME=[TREE] FLAGS", or SCHEDULE[:STAGES] for the peer')
    add("--plan", type=Path, help="a file with one run per line, instead of --compare; only a plan can have faults")
    add("--rounds", type=int, default=3, help="runs of each contender (default: 3)")
    add("--warm-up", type=int, default=4, help="steps that are not timed (default: 4)")
    add("--steps", type=int, default=12, help="steps that are timed (default: 12)")
    add("--ideal-seconds", type=int, default=10, help="how long to measure the ideal (default: 10)")
    add("--ideal-micro-batch", type=int, metavar="N", help="the ideal's micro-batch size (default: the fastest)")
    add = parser.add_argument_group("large-model").add_argument
    add("--export", type=Path, help="a folder with room for the weights, which are removed again (default: --out)")
    flags = parser.parse_args()
    if not flags.rehearse and (flags.hosts is None or flags.index is None):
        parser.error("give both --hosts and --index, or --rehearse")
    if not (flags.rehearse or flags.serve or (flags.etcd and flags.dir)):
        parser.error("give --serve, or both --etcd and --dir")
    others = (flags.rehearse or len(flags.hosts)) - chosen_setting(flags).workers
    if flags.setting == "large-model" and others != 2:
        parser.error("large-model needs one host for each worker, a spare host, and one for etcd and the store")
    if others < 1:
        parser.error("there must be one host for each worker, and one more at the end for etcd and the store")
    return flags


def rehearse(count: int) -> int:
    """Runs this command on `count` hosts that are network namespaces, spread over the available cores."""
    cores, variables = sorted(os.sched_getaffinity(0)), {"UNBROKEN_TOKEN": secrets.token_hex(), **os.environ}
    with VirtualNetwork(count) as network:
        addresses, hosts = ",".join(map(network.address, range(count))), []
        try:
            for index in range(count):
                argv = [*network.prefix(index), "taskset", "--cpu-list", str(cores[index % len(cores)]), sys.executable]
                argv += [*sys.argv, "--rehearse=0", "--serve", f"--hosts={addresses}", f"--index={index}"]
                hosts.append(subprocess.Popen(argv, env=variables))
            while not any(statuses := [host.poll() for host in hosts]) and None in statuses:
                time.sleep(0.5)
            return int(any(statuses))
        finally:
            for host in (host for host in hosts if host.poll() is None):
                signal_tree(host.pid, signal.SIGKILL)


def main() -> int:
    flags = parse_flags()
    signal.signal(signal.SIGTERM, lambda number, _: sys.exit(128 + number))
    if flags.rehearse:
        return rehearse(flags.rehearse)
    choose_gemm(flags.gemm)
    plan = None if flags.setting == "large-model" else series.chosen_plan(flags)
    flags.out.mkdir(parents=True, exist_ok=True)
    with ExitStack() as held:
        if flags.serve:
            last = socket.gethostbyname(flags.hosts[-1])
            flags.etcd, flags.dir = f"{last}:{ETCD_PORT}", flags.dir or f"s3://{BUCKET}/series"
            os.environ.update(store_variables(last))
            if flags.index == len(flags.hosts) - 1:
                held.enter_context(serving(last, flags.out / "services.log"))
        if plan is None:
            large_model.Host(flags).run()
        else:
            series.Host(flags).follow(plan)
    return 0


if __name__ == "__main__":
    sys.exit(main())
