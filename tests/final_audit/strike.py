"""Does one fault to this machine, and undoes it. It needs root and nftables."""

import os
import socket
import subprocess
import time
from contextlib import suppress
from dataclasses import asdict
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM
from urllib.request import urlopen

from .script import Fault
from .service import Service, send


def is_meant(fault: Fault, service: Service) -> bool:
    name, layout = service.setting.name, service.layout
    if name not in fault.names or not (fault.only or fault.process):
        return name in fault.names
    if fault.only == "leader":
        with suppress(OSError):
            return b"\netcd_server_is_leader 1" in urlopen("http://127.0.0.1:2379/metrics", timeout=1).read()
    if layout is None or service.setting.now() < service.frozen_until:
        return False
    chief, stages = layout["coordinator"]["host"], {worker["host"]: worker["stage"] for worker in layout["workers"]}
    if fault.only == "worker":
        return name == next((host for host in fault.names if host in stages and host != chief), None)
    return str(stages.get(name)) == fault.how if fault.only == "stage" else name == chief


def strike(fault: Fault, service: Service) -> None:
    setting = service.setting
    setting.wait(fault.at)
    if not is_meant(fault, service):
        return
    end, victims, pid = fault.at + fault.seconds, service.family(), None
    if fault.process:
        workers = [worker for worker in service.layout["workers"] if worker["host"] == setting.name]
        pid = (service.layout["coordinator"] if fault.process == "coordinator" else workers[0])["pid"]
        victims = [victim for victim in victims if victim.pid == pid]

    def begun() -> None:
        facts = {key: value for key, value in asdict(fault).items() if key not in ("kind", "names", "at", "seconds")}
        setting.write("fault", what=fault.kind, end=round(end, 2), pid=pid, **facts)

    if fault.kind in ("kill", "term"):
        if not fault.process:
            service.down_until, service.next_disk = end, fault.how if fault.how in ("old", "empty") else ""
        begun()
        if fault.kind == "kill" and not fault.process:
            service.kill()
        else:
            send(victims[:1], SIGTERM if fault.kind == "term" else SIGKILL)
    elif fault.kind in ("freeze", "slow"):
        service.frozen_until = 0 if fault.process else end
        begun()
        while setting.now() < end:  # A slow store runs for a twentieth of the time.
            send(victims, SIGSTOP)
            setting.wait(end if fault.kind == "freeze" else min(end, setting.now() + 0.95))
            send(victims, SIGCONT)
            time.sleep(0.05)
    elif fault.kind in ("cut", "lossy"):
        table = f"ip audit{id(fault)}"
        subprocess.run(["nft", "-f", "-"], input=rules(table, fault, setting.name), text=True, check=True)
        begun()
        setting.wait(end)
        subprocess.run(["nft", f"delete table {table}"], check=True)
    elif fault.kind == "clock":
        jump(float(fault.how))
        begun()
        setting.wait(end)
        jump(-float(fault.how))
    else:
        with open(setting.disk / "filler", "wb") as filler:
            fill(filler.fileno())
            begun()
            while setting.now() < end:  # What others delete is taken too.
                fill(filler.fileno())
                time.sleep(0.02)
        (setting.disk / "filler").unlink()


def rules(table: str, fault: Fault, name: str) -> str:
    peers = ",".join(socket.gethostbyname(peer) for peer in fault.peers if peer != name)
    chance = "numgen random mod 100 < 3" if fault.kind == "lossy" else ""
    ways = [("in", "saddr"), ("out", "daddr")][: 1 if chance else 2]
    chains = [
        f"chain {way}put {{ type filter hook {way}put priority 0; ip {side} {{ {peers} }} {chance} drop; }}\n"
        for way, side in ways
        if fault.how in ("", way)
    ]
    return f"table {table} {{\n{''.join(chains)}}}\n"


def jump(seconds: float) -> None:
    if os.environ.get("AUDIT_SHARED_CLOCK") is None:  # Namespaces of one machine share its clock.
        time.clock_settime(time.CLOCK_REALTIME, time.time() + seconds)


def fill(file: int) -> None:
    for power in range(28, 11, -4):
        with suppress(OSError):
            while True:
                os.posix_fallocate(file, os.fstat(file).st_size, 1 << power)
