"""Injects one fault into this machine, logs it once it has taken effect, and undoes it.

Network, clock and memory faults need root. `power` and `slow_link` can only be applied from outside, and logged.
"""

import json
import os
import random
import socket
import subprocess
import threading
import time
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from signal import SIGCONT, SIGINT, SIGKILL, SIGSTOP, SIGTERM
from urllib.request import urlopen

import psutil

from ..history import Kind, Row
from . import attacks
from .machine import Machine, send
from .observer import open_store
from .plan import Injection, Pick


def is_picked(machine: Machine, fault: Injection) -> bool:
    """Whether this machine is among those that the fault's `pick` selects."""
    if fault.pick == Pick.ALL:
        return True
    if fault.pick == Pick.ETCD_LEADER:
        return b"\netcd_server_is_leader 1" in urlopen("http://127.0.0.1:2379/metrics", timeout=1).read()
    layout = machine.latest("layout")
    if not layout or any(machine.latest(kind).get("end", 0) > machine.now() for kind in (Kind.FREEZE, Kind.CUT)):
        return False  # Its view of the run is out of date.
    coordinator, workers = layout["coordinator"]["host"], layout["workers"]
    others = [host for host in fault.machines if host != coordinator and any(w["host"] == host for w in workers)]
    groups = [
        sorted(w["host"] for w in workers if w["stage"] == stage) for stage in sorted({w["stage"] for w in workers})
    ]
    relays = sorted(relays_of(machine) - {coordinator}) if fault.pick in (Pick.RELAY, Pick.RELAYS) else []
    picked = {
        Pick.COORDINATOR: [coordinator],
        Pick.WORKER: others[:1],
        Pick.HOLDERS: [worker["host"] for worker in workers if fault.amount in worker["layers"]],
        Pick.OF_MANY: max(groups, key=len)[:1],
        Pick.OF_TWO: [group[0] for group in groups if len(group) == 2][:1],
        Pick.RELAY: relays[:1],
        Pick.RELAYS: relays,
        Pick.HALF: half_of(layout),
    }
    return machine.name in picked[fault.pick]


def half_of(layout: Row) -> set[str]:
    workers = sorted(layout["workers"], key=lambda worker: (worker["layers"], worker["host"]))
    return {layout["coordinator"]["host"], *(worker["host"] for worker in workers[::2])}


def relays_of(machine: Machine) -> set[str]:
    if not any(flag.startswith("--fan-in") for flag in machine.config.flags):
        return set(machine.config.hosts[::5])
    status = json.loads(bytes(open_store(machine.dir).get("status.json").bytes()))
    addresses = {relay.split(":")[0] for relay in status["relays"]}
    return {host for host in machine.config.hosts if socket.gethostbyname(host) in addresses}


def inject(machine: Machine, fault: Injection) -> None:
    machine.sleep_until(fault.at - 0.5)  # All machines must decide before the first is hit, and changes the layout.
    if is_picked(machine, fault):
        if fault.pick == Pick.HALF:
            fault = replace(fault, peers=sorted(set(fault.peers) - half_of(machine.latest("layout"))))
        machine.sleep_until(fault.at)
        Injector(machine, fault).run()


class Injector:
    """Has a method for each kind of fault, under the kind's name."""

    _routing = threading.Lock()

    def __init__(self, machine: Machine, fault: Injection) -> None:
        self.machine, self.fault, self.end = machine, fault, fault.at + fault.seconds
        self.victims, self.pid = machine.processes(), None
        if fault.process:
            self.pid = (machine.latest("layout")["coordinator"] if fault.process == "coordinator" else self.worker())[
                "pid"
            ]
            self.victims = [victim for victim in self.victims if victim.pid == self.pid]

    def run(self) -> None:
        getattr(self, self.fault.kind)()

    def worker(self) -> Row:
        return next(
            worker for worker in self.machine.latest("layout")["workers"] if worker["host"] == self.machine.name
        )

    def log(self, **more: object) -> None:
        fault, end = self.fault, max(self.end, self.machine.now())
        details = {"peers": fault.peers, "direction": fault.direction, "disk": fault.disk, "flags": fault.flags}
        self.machine.write(
            "fault", **{"fault": fault.kind, "id": fault.id, "end": end, "pid": self.pid} | details | more
        )

    def lasts(self) -> bool:
        return self.machine.now() < self.end

    def kill(self) -> None:
        """Stops all the processes first, so that none sees another die or forks a successor."""
        self.log()
        send(self.victims, SIGSTOP)
        send([*self.victims, *([] if self.pid else self.machine.processes())], SIGKILL)

    def term(self) -> None:
        """Signals only the command itself, as a scheduler or a terminal does."""
        self.log()
        send(self.victims[:1], SIGTERM if self.fault.kind == Kind.TERM else SIGINT)

    interrupt = term

    def freeze(self) -> None:
        self.log()
        send(self.victims, SIGSTOP)
        self.machine.sleep_until(self.end)
        send(self.victims, SIGCONT)

    hiccup = freeze  # A freeze that is too short for an eviction.

    def throttle(self) -> None:
        """Lets the processes run for only a share of the time, `amount`, in slices of 10 ms or more."""
        self.log()
        running = 0.01 if self.fault.amount >= 0.5 else 0.05
        while self.lasts():
            send(self.victims, SIGSTOP)
            self.machine.sleep_until(min(self.end, self.machine.now() + running / self.fault.amount - running))
            send(self.victims, SIGCONT)
            time.sleep(running)

    def busy(self) -> None:
        """Competes for the processor in short bursts, so that micro-batches move to other replicas."""
        self.log()
        while self.lasts():
            time.sleep(random.uniform(0.5, 4))
            seconds = f"{random.uniform(0.2, 2):.2f}"
            self.machine.spawn(["timeout", seconds, "sh", "-c", "while :; do :; done"]).wait()

    def request(self, name: str) -> None:
        """Asks the job for a fault (see jobs/witness.py), and returns as soon as the job has taken the request."""
        (request := self.machine.out / name).touch()
        while request.exists() and self.machine.now() < self.fault.at + 4:
            time.sleep(0.005)
        if request.exists():
            request.unlink()
            raise TimeoutError(f"The worker is not training, so it cannot take the request for {name}.")

    def last_update(self) -> Row:
        """The latest update of a large parameter that this host's worker noted."""
        with open(self.machine.out / "job.audit.jsonl", "rb") as file:
            file.seek(max(0, file.seek(0, os.SEEK_END) - 100_000))
            rows = map(json.loads, reversed(file.read().split(b"\n")[1:-1]))
        return next(row for row in rows if row.get("elements", 0) >= 300 and row["pid"] == self.worker()["pid"])

    def hang(self) -> None:
        """Hangs one layer call. With `amount` 1, every later call hangs too, in any worker, until the fault's end."""
        self.pid = self.worker()["pid"]
        self.request("hang")
        self.log()
        if self.fault.amount:
            (self.machine.out / "hang-always").touch()
            self.machine.sleep_until(self.end)
            (self.machine.out / "hang-always").unlink()

    def wrong_update(self) -> None:
        update = self.last_update()
        self.request(f"wrong-update-{update['layer']}")
        self.log(pid=update["pid"], layer=update["layer"], step=self.last_update()["step"])

    def bit_flip(self) -> None:
        """Flips one bit of a float32 in the worker's memory, wherever in its step the worker happens to be."""
        time.sleep(random.random() / 2)
        update = self.last_update()
        if self.machine.now() - update["t"] > 3:
            raise TimeoutError("The worker is not training, so the address of its weights may be out of date.")
        address = update["addresses"][self.fault.tensor] + 4 * random.randrange(300) + 2
        with open(f"/proc/{update['pid']}/mem", "r+b", buffering=0) as memory:
            byte = os.pread(memory.fileno(), 1, address)[0]
            os.pwrite(memory.fileno(), bytes([byte ^ 1 << random.randrange(8)]), address)
        self.log(pid=update["pid"], layer=update["layer"], step=update["step"])

    def addresses(self) -> list[str]:
        return [socket.gethostbyname(peer) for peer in self.fault.peers if peer != self.machine.name]

    def cut(self) -> None:
        """Drops packets silently. Outgoing ones go to a dead end, since a blackhole route would tell the sender."""
        with self._routing:
            if not Path("/sys/class/net/sink").exists():
                shell(
                    "ip link add name sink type veth peer name drain;"
                    "ip link set sink arp off up; ip link set drain up;"
                    f"ip route add default dev sink src {socket.gethostbyname(self.machine.name)} table 77;"
                    "ip rule add pref 30000 lookup local; ip rule del pref 0;"
                    "for filter in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$filter; done"
                )
        ways, pref = {"in": "from {} blackhole", "out": "to {} lookup 77"}, random.randrange(1, 30000)
        rules = [
            ways[way].format(peer) for way in ways if self.fault.direction in ("", way) for peer in self.addresses()
        ]
        shell("ip -batch -", "".join(f"rule add pref {pref} {rule}\n" for rule in rules))
        self.log()
        self.machine.sleep_until(self.end)
        shell("ip -batch -", "".join(f"rule del pref {pref} {rule}\n" for rule in rules))

    store_cut = cut  # A cut from the store alone, which is no reason for an eviction.

    def lossy(self) -> None:
        """Drops 3% of incoming packets. It needs nftables."""
        table = f"ip audit{threading.get_native_id()}"
        rule = f"ip saddr {{ {','.join(self.addresses())} }} numgen random mod 100 < 3 drop"
        shell("nft -f -", f"table {table} {{\nchain input {{ type filter hook input priority 0; {rule}; }}\n}}\n")
        self.log()
        self.machine.sleep_until(self.end)
        shell(f"nft delete table {table}")

    def clock(self) -> None:
        time.clock_settime(time.CLOCK_REALTIME, time.time() + self.fault.amount)
        self.log()
        self.machine.sleep_until(self.end)
        time.clock_settime(time.CLOCK_REALTIME, time.time() - self.fault.amount)

    def full_disk(self) -> None:
        """Fills the disk, and keeps taking whatever others free."""

        def fill() -> None:
            for power in range(28, 11, -4):
                with suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, 1 << power)

        began = self.machine.now()  # Writes can fail before the filling has ended.
        with open(self.machine.disk / "filler", "wb") as filler:
            fill()
            self.log(t=began, free=psutil.disk_usage(str(self.machine.disk)).free)
            while self.lasts():
                fill()
                time.sleep(0.02)
        (self.machine.disk / "filler").unlink()

    def quota(self) -> None:
        """Puts SeaweedFS's bucket over its quota."""
        commands = "s3.bucket.quota -name runs -op set -sizeMB {}\ns3.bucket.quota.enforce -apply\n"
        self.log()
        shell("weed shell -master=127.0.0.1:9333", commands.format(1))
        self.machine.sleep_until(self.end)
        shell("weed shell -master=127.0.0.1:9333", commands.format(100_000))

    def attack(self) -> None:
        self.log()
        getattr(attacks, self.fault.kind)(self.machine, self.end)

    junk = forge = intrude = sniff = browse = attack


def shell(command: str, stdin: str = "") -> None:
    subprocess.run(["sh", "-ec", command], input=stdin, text=True, check=True, stdout=subprocess.DEVNULL)
