"""Times each exchange on the workers' own code, with nothing else going on. journal/exchange.md has the results.

python benchmarks/exchange.py --ranks 8
python benchmarks/exchange.py --hosts A,B,C --rank 0     (and --rank 1 on B, --rank 2 on C; the first prints)

All traffic is TCP, even on one machine. The contestants take turns in each round. A time is that of the slowest
rank, and CPU time is the mean over the ranks, with all their threads.
"""

import json
import multiprocessing
import os
import socket
import statistics
import time
from argparse import ArgumentParser, Namespace
from collections import defaultdict
from collections.abc import Callable, Sequence
from functools import cache, partial

import msgspec
import torch

from unbroken.exact.arithmetic import Arithmetic, JobFile
from unbroken.exact.parts import Part, Trainable
from unbroken.exact.summation import Bucket
from unbroken.plan.wishes import Wishes
from unbroken.wire.settings import Cadence, Settings, Transport
from unbroken.wire.sockets import Keys, Network, Socket
from unbroken.worker.exchange import Exchange
from unbroken.worker.mail import Mail
from unbroken.worker.torch_exchange import Shelf, make_exchange

CONTESTANTS: dict[str, Transport] = {
    "zeromq": "zeromq",
    "zeromq-plain": "zeromq",
    "torch": "torch",
    "torch-grid": "torch-grid",
}
CPU = torch.device("cpu")
DEADLINE = 60.0
PORTS = 3
"""Of each rank: for keeping in step, for encrypted letters, and for plain ones."""


class PlainNetwork(Network):
    """Without CURVE, which no run can do without. It shows what encryption costs."""

    def listen(self, kind: int) -> tuple[Socket, str]:
        listener, address = self._socket(kind), f"{self._settings.bind}:{self._settings.ports[0]}"
        listener.backlog = 4096
        listener.bind(f"tcp://{address}")
        return listener, address

    def dialler(self, kind: int) -> Socket:
        return self._socket(kind)


class ColdMail(Mail):
    def hang_up(self) -> None:
        """So that no trial finds the connections that an earlier one made."""
        with self._lock:
            for peer in list(self._used):
                self._hang_up(peer)


@cache
def partial_sums(cells: int) -> torch.Tensor:
    """Of six normally distributed gradients. Real ones pack a little better, and constants would pack to nothing."""
    gradients = torch.randn(6, cells, generator=torch.Generator().manual_seed(0))
    return (gradients * 2.0**40).round().long().sum(0)


class Sums(Bucket):
    """Of one parameter, with the totals apart as they are in a run that can repair a step."""

    def __init__(self, cells: int, value: int) -> None:
        trainable = Trainable("w", torch.nn.Parameter(torch.empty(cells)))
        super().__init__([Part("0", {}, dict, [trainable], None)], 1, CPU, apart=True)
        self.cells.copy_(partial_sums(cells) * (1 + value % 2))
        self.totals.zero_()

    def settle(self, peaks: Sequence[int]) -> None:
        """The norm costs every contestant the same, so it is left out."""


class Rank:
    def __init__(self, rank: int, hosts: Sequence[str], port: int) -> None:
        self.names = [str(other) for other in range(len(hosts))]
        self.me, self.figures = str(rank), defaultdict(list)
        self._addresses = [
            {str(i): f"{host}:{port + PORTS * i + kind}" for i, host in enumerate(hosts)} for kind in range(PORTS)
        ]
        job, keys = JobFile("", (), Arithmetic()), Keys("benchmark", "exchange")
        self._settings = Settings(job, "", 1, Wishes(1, None, "auto"), 0, DEADLINE, Cadence(), "zeromq")
        self._mails = []
        for kind, network in enumerate((PlainNetwork, Network, PlainNetwork)):
            ports, host = (port + PORTS * rank + kind,) * 2, hosts[rank]
            settings = msgspec.structs.replace(self._settings, bind=host, advertise=host, ports=ports)
            self._mails.append(ColdMail(network(keys, settings), self.me, DEADLINE))
        self._mails[0].connect(0, self._addresses[0], ())
        self._shelf, self._generation, self._turn, self._meetings = Shelf(), 0, 0, 0
        self._exchange: Exchange | None = None

    def trial(self, contestant: str, sizes: Sequence[int], repeats: int, lost: str) -> None:
        """Starts cold, sums each size, and then goes on without `lost`."""
        for mail in self._mails[1:]:
            mail.hang_up()
        self._seat(contestant, self.names, 1, "form")
        for size in sizes:
            self._seat(contestant, self.names, size, None)
            self._time(contestant, f"{size} cells", partial(self._sum, repeats), repeats)
            bucket, times = self._exchange.bucket, sum(1 + int(name) % 2 for name in self.names)
            assert bucket.totals.equal((partial_sums(size) * times).float())
            assert bucket.cells.equal(partial_sums(size) * (1 + int(self.me) % 2))
        self._seat(contestant, self.names, 1, "same members")
        self._seat(contestant, [name for name in self.names if name != lost], 1, "one lost")
        self._meet()
        self._stand_up()
        self._shelf.clear()
        time.sleep(0.3)  # Groups end in the background, which the next contestant must not pay for.

    def _seat(self, contestant: str, members: Sequence[str], size: int, title: str | None) -> None:
        """A new generation, up to the end of its first sum: only then has ZeroMQ really connected."""
        kind, bucket = 2 if contestant == "zeromq-plain" else 1, Sums(size, int(self.me))
        mail, settings = self._mails[kind], msgspec.structs.replace(self._settings, exchange=CONTESTANTS[contestant])
        self._meet()
        self._generation += 1
        mail.begin(self._generation)
        self._turn = 0

        def sit() -> None:
            self._stand_up()
            if self.me in members:
                self._exchange = make_exchange(settings, mail, self._shelf, self._generation, "0", members, bucket)
                mail.connect(self._generation, self._addresses[kind], self._exchange.peers())
                self._exchange.open()
                self._sum(1)
            self._shelf.clear()

        self._time(contestant, title, sit, 1)

    def _stand_up(self) -> None:
        if self._exchange:
            self._exchange.close()
        self._exchange = None

    def _sum(self, repeats: int) -> None:
        for _ in range(repeats):
            self._turn += 1
            for _ in self._exchange.run(self._turn):
                pass

    def _time(self, contestant: str, title: str | None, work: Callable[[], None], repeats: int) -> None:
        self._meet()
        wall, cpu = time.perf_counter(), time.process_time()
        work()
        spent = self._meet(((time.perf_counter() - wall) / repeats, (time.process_time() - cpu) / repeats))
        if spent and title:
            walls, cpus = zip(*spent, strict=True)
            self.figures[title, contestant].append((max(walls), statistics.mean(cpus)))

    def _meet(self, said: object = None) -> list:
        """Waits for all ranks. The first is given what each said."""
        self._meetings += 1
        mail, key = self._mails[0], (self._meetings,)
        mail.send(0, "0", (*key, self.me), note=json.dumps(said).encode())
        heard = [json.loads(mail.take(0, (*key, name), CPU).note) for name in self.names if self.me == "0"]
        for name in self.names if heard else ():
            mail.send(0, name, key)
        mail.take(0, key, CPU)
        return heard


def take_part(rank: int, hosts: Sequence[str], flags: Namespace) -> None:
    torch.set_num_threads(1)
    member, names = Rank(rank, hosts, flags.port), flags.contestants
    for turn in range(flags.rounds):
        for contestant in names[turn % len(names) :] + names[: turn % len(names)]:
            member.trial(contestant, flags.cells, flags.repeats, lost=str(len(hosts) // 2))
    if rank == 0:
        print(f"{len(hosts)} ranks, {flags.rounds} rounds. In ms: median (range), and median CPU time of a rank")
        for title in dict.fromkeys(title for title, _ in member.figures):
            for contestant in names:
                walls, cpus = ([1000 * x for x in xs] for xs in zip(*member.figures[title, contestant], strict=True))
                spread = f"({min(walls):.1f}-{max(walls):.1f})"
                wall, cpu = statistics.median(walls), statistics.median(cpus)
                print(f"{title:14} {contestant:13} {wall:8.1f} {spread:17} CPU {cpu:6.1f}", flush=True)
    os._exit(0)  # The thread that receives never ends.


def main() -> None:
    parser = ArgumentParser(description=__doc__.splitlines()[0])
    add = parser.add_argument
    add("--ranks", type=int, default=3, help="processes on this machine (default: 3)")
    add("--hosts", type=lambda text: text.split(","), help="in place of --ranks: one address for each rank")
    add("--rank", type=int, default=0, help="our place in --hosts")
    add("--port", type=int, default=21000, help=f"the first of {PORTS} for each rank (default: 21000)")
    add("--cells", type=int, nargs="+", default=[200_000, 800_000], help="parameters in a bucket, 8 bytes each")
    add("--rounds", type=int, default=5)
    add("--repeats", type=int, default=3, help="exchanges timed in one go")
    add("--contestants", nargs="+", choices=list(CONTESTANTS), default=list(CONTESTANTS))
    flags = parser.parse_args()
    if flags.hosts:
        take_part(flags.rank, [socket.gethostbyname(host) for host in flags.hosts], flags)
    hosts, fork = ["127.0.0.1"] * flags.ranks, multiprocessing.get_context("fork")
    ranks = [fork.Process(target=take_part, args=(rank, hosts, flags), daemon=True) for rank in range(flags.ranks)]
    for rank in ranks:
        rank.start()
    for rank in ranks:
        rank.join()


if __name__ == "__main__":
    main()
