"""The recorder's main program: it keeps this machine's program running, as a scheduler would, under faults."""

import os
import select
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import asdict
from itertools import count

import psutil

from ..history import Kind
from . import attacks
from .faults import inject
from .machine import Machine, send
from .observer import Observer
from .plan import Pick, draw

GRACE = 600  # Seconds after the plan's end at which the recorder gives up on the run.
RESUMED_STEPS = 10  # A single host finishes this many steps early, and is then resumed with the full number.
PING_PORT = 7000


def server_command(machine: Machine) -> list[str]:
    name, home = machine.name, machine.home
    if name in machine.config.etcd:
        members = ",".join(f"{member}=http://{member}:2380" for member in machine.config.etcd)
        return (
            f"etcd --name {name} --data-dir {home}/etcd --initial-cluster {members} --log-level fatal "
            f"--listen-peer-urls http://0.0.0.0:2380 --initial-advertise-peer-urls http://{name}:2380 "
            f"--listen-client-urls http://0.0.0.0:2379 --advertise-client-urls http://{name}:2379"
        ).split()
    if not (index := machine.out / "index").exists():  # SeaweedFS's index would not survive a full disk.
        index.mkdir()
        (home / "filerldb2").symlink_to(index)
    return (
        f"weed -logtostderr=false mini -dir={home} -master.dir={index} -ip=127.0.0.1 -ip.bind=0.0.0.0 "
        "-master.telemetry=false -webdav=false -admin.ui=false -s3.port.iceberg=0 -s3.port.lance=0 -bucket=runs "
        "-volume.max=100 -s3.port=8333"
    ).split()


def swap_disk(machine: Machine, disk: str) -> None:
    """Before a restart, leaves the disk as it is, or makes it "empty", or "old": as it was at the first restart."""
    old = machine.disk / "old"
    if not old.exists():
        subprocess.run(["cp", "-a", machine.home, old], check=True)
    if disk:
        shutil.rmtree(machine.home)
        machine.home.mkdir() if disk == "empty" else subprocess.run(["cp", "-a", old, machine.home], check=True)
        machine.write("disk", disk=disk)


def keep_running(machine: Machine, run_once: Callable[[list[str]], int]) -> None:
    """Restarts the program until it finishes or is refused. A fault sets the next delay, disk and flags."""
    while run_once(machine.latest("shutdown").get("flags", [])) not in (0, 2):
        shutdown = machine.latest("shutdown")
        is_cause = shutdown.get("t", -1) > (machine.latest("start") or machine.latest("server"))["t"]
        machine.sleep_until(max(shutdown.get("end", 0), machine.now() + 1))
        swap_disk(machine, shutdown["disk"] if is_cause else "")


def serve(machine: Machine) -> None:
    def run_once(_: list[str]) -> int:
        process = machine.spawn(server_command(machine), stdout=subprocess.DEVNULL)
        machine.write("server", pid=process.pid)
        return process.wait()

    keep_running(machine, run_once)


def train(machine: Machine, steps: int) -> None:
    launches = count(int(machine.now()))

    def run_once(flags: list[str]) -> int:
        n = next(launches)  # A single host changes its numbers of workers and stages at each start.
        workers, stages = (2 + n % 3, 1 + n % 2) if machine.single_host else (1, 1)
        return machine.train([*machine.training_command(steps, workers, stages), *flags], steps, workers)

    keep_running(machine, run_once)


def heartbeat(machine: Machine, plan_end: float) -> None:
    """Leaves the time on both disks, to date a loss of power, and slows the job while it is ahead of the plan."""
    for beat in count():
        with suppress(OSError):  # The disk may be full.
            (machine.disk / "alive").write_text(str(machine.now()))
        due = 0.8 * machine.config.steps * machine.now() / max(1, plan_end)
        pace = min(0.15, max(0, machine.latest("step").get("step", 0) - due) / 1000) if machine.now() < plan_end else 0
        if not machine.single_host:
            pace = max(pace, 0.02)  # Each checkpoint must last long enough to be read back.
        for name, value in ("alive", machine.now()), ("pace", pace):
            (machine.out / "next").write_text(str(value))
            (machine.out / "next").replace(machine.out / name)
        if beat % 100 == 30 and machine.name in machine.config.hosts:
            machine.background(note_sockets, machine)
        time.sleep(0.1)


def note_sockets(machine: Machine) -> None:
    with suppress(psutil.Error, OSError):  # A process ended meanwhile.
        attacks.note_sockets(machine)


def ping(machine: Machine) -> None:
    """Pings the other hosts ten times a second and records each silence, to date faults applied from outside."""
    addresses = [(socket.gethostbyname(host), PING_PORT) for host in machine.config.hosts if host != machine.name]
    heard: dict[str, float] = {}
    with socket.socket(type=socket.SOCK_DGRAM) as wire:
        wire.bind(("", PING_PORT))
        while True:
            for address in addresses:
                with suppress(OSError):
                    wire.sendto(machine.name.encode(), address)
            until = machine.now() + 0.1
            while select.select([wire], [], [], max(0, until - machine.now()))[0]:
                peer, now = wire.recv(100).decode(), machine.now()
                if now - heard.get(peer, now) > 2:
                    machine.write("silence", peer=peer, since=heard[peer])
                heard[peer] = now


def log_power_loss(machine: Machine, disk: str) -> None:
    """Dates the loss of power from the last heartbeat. `lost` is how many seconds of writes the disk dropped."""
    t, kept = float((machine.out / "alive").read_text()), 0.0
    with suppress(OSError, ValueError):
        kept = float((machine.disk / "alive").read_text())
    machine.write("fault", fault=Kind.POWER, id=f"power/{machine.name}/{t}", t=t, end=machine.now(), lost=t - kept)
    (machine.disk / "filler").unlink(missing_ok=True)
    swap_disk(machine, disk)


def observe_cluster(machine: Machine, give_up: float) -> None:
    observer = Observer(machine, machine.dir)
    with observer.watching():
        observer.wait_for_finish(give_up)
    observer.run_reference()
    observer.conclude()


def run_single_host(machine: Machine, give_up: float) -> None:
    observer, steps = Observer(machine, machine.dir), machine.config.steps
    if machine.latest(Kind.POWER):
        observer.ask("verify", "verify", machine.dir)  # What the disk kept, before a resume can mend it.
    with observer.watching():
        machine.background(train, machine, steps - RESUMED_STEPS).join(give_up - machine.now())
    reference = machine.background(observer.run_reference)
    observer.damage_a_checkpoint()
    attacks.intrude(machine, 0)
    with observer.watching():
        machine.train(machine.training_command(steps), steps)
    reference.join()
    observer.conclude()


def record(machine: Machine, disk: str = "") -> None:
    """Plays this machine's part to the end. After a loss of power, `disk` is the disk that it comes back with."""
    config, name = machine.config, machine.name
    for number in signal.SIGINT, signal.SIGTERM:  # Under `&` SIGINT is ignored, and children would inherit that.
        signal.signal(number, signal.default_int_handler)
    plan, plan_end = draw(config)
    if plan:
        with suppress(PermissionError):
            os.nice(-10)  # Timestamps must not wait for the processor.
    if (machine.out / "alive").exists():
        log_power_loss(machine, disk)
    else:
        planned = [{"id": f.id, "at": f.at, "relay": f.pick in (Pick.RELAY, Pick.RELAYS)} for f in plan]
        machine.write("config", **asdict(config), plan=planned, disk=str(machine.disk))
    machine.background(heartbeat, machine, plan_end)
    for fault in plan:
        if name in fault.machines and fault.at > machine.now():
            machine.background(inject, machine, fault)
    if name in (config.store, *config.etcd):
        machine.background(serve, machine)
    machine.sleep_until(0)
    busy_loop = config.busy_loop and name in config.hosts and machine.spawn(["sh", "-c", "while :; do :; done"])
    try:
        if machine.single_host:
            run_single_host(machine, plan_end + GRACE)
        elif name == config.observer:
            observe_cluster(machine, plan_end + GRACE)
        elif name in config.hosts:
            machine.background(ping, machine)
            machine.background(train, machine, config.steps).join(plan_end + GRACE - machine.now())
        machine.write("done")
        if name in (config.store, *config.etcd):
            signal.pause()  # Other machines still need the server.
    finally:
        send(machine.processes(), signal.SIGKILL)
        if busy_loop:
            busy_loop.kill()
