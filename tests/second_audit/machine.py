"""One machine of the audit's cluster: it runs its program, suffers its part of the script, and records.

Run `python -m second_audit.machine` as root on machines that are made for it: it changes their routes and clocks.
rehearse.sh shows the variables that it needs.
"""

import base64
import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import psutil
from obstore.store import S3Store

from . import stranger
from .script import PORTS, SCRIPT, STAGES, STOP_AT, TORCH_FROM, Act
from .tape import JOB, UNBROKEN, Tape, family_of, secrets_in, spawn

DIR = "s3://runs/second"


def shell(commands: str) -> None:
    subprocess.run(["sh", "-ec", commands], check=True, stdout=subprocess.DEVNULL)


@contextlib.contextmanager
def full(tape: Tape) -> Iterator[None]:
    folder = tape.disk
    subprocess.run(["fallocate", "-l", str(max(1, shutil.disk_usage(folder).free - 2**20)), folder / "fill"])
    for _ in range(3):  # A file system finds a little more room after each sync.
        subprocess.run("dd if=/dev/zero bs=4k >>fill-up; sync -f .", shell=True, cwd=folder, capture_output=True)
    tape.note("full", free=shutil.disk_usage(folder).free)
    yield
    shell(f"rm {folder}/fill {folder}/fill-up")


class Machine:
    def __init__(self) -> None:
        self.tape = Tape("cluster")
        self.hosts, self.etcd = os.environ["AUDIT_HOSTS"].split(), os.environ["AUDIT_ETCD"].split()
        self.store, self.name = os.environ["AUDIT_STORE"], self.tape.name
        self.job = [JOB, "--arithmetic=portable", "--json", f"--set=seed={os.environ['AUDIT_SEED']}"]
        self.layout: dict[str, Any] = {"coordinator": {"host": ""}, "workers": []}
        self.bucket = S3Store.from_url(DIR, client_options={"allow_http": True})
        self.dashboard, self.held, self.steps = "", 0, 100_000

    def join(self) -> list[str]:
        exchange = "torch" if TORCH_FROM < self.tape.now() < STOP_AT else "zeromq"
        flags = f"--dir={DIR} --stages={STAGES} --save-every=8 --ports={PORTS[0]}-{PORTS[-1]} --exchange={exchange}"
        flags += f" --set=steps={self.steps} --etcd={','.join(f'{member}:2379' for member in self.etcd)}"
        return ["join", *self.job, *flags.split(), *os.environ.get("AUDIT_FLAGS", "").split()]

    def hear(self, event: dict[str, Any]) -> None:
        self.dashboard = event.get("dashboard") or self.dashboard
        if event["event"] == "layout":
            self.layout = event

    def launch(self) -> subprocess.Popen:
        if self.name in self.etcd:
            members, me = ",".join(f"{member}=http://{member}:2380" for member in self.etcd), f"http://{self.name}"
            flags = f"--name={self.name} --initial-cluster={members} --initial-advertise-peer-urls={me}:2380"
            flags += f" --advertise-client-urls={me}:2379 --listen-client-urls=http://0.0.0.0:2379 --log-level=fatal"
            return self.tape.start("etcd", ["etcd", *flags.split(), "--listen-peer-urls=http://0.0.0.0:2380"])
        return self.tape.start("run", [*UNBROKEN, *self.join()], self.hear)

    def serve(self) -> None:
        """What a scheduler does: it starts the program again, unless a fault holds the machine down."""
        while True:
            self.process = self.launch()
            if self.process.wait() == 0:
                return self.tape.note("done")
            time.sleep(1)
            while self.held:
                time.sleep(0.05)

    def status(self) -> dict[str, Any]:
        return json.loads(bytes(self.bucket.get("status.json").bytes()))

    def relays(self) -> set[str]:
        if "--fan-in" not in os.environ.get("AUDIT_FLAGS", ""):
            return set(self.hosts[::5])
        addresses = {relay.split(":")[0] for relay in self.status()["relays"]}
        return {host for host in self.hosts if socket.gethostbyname(host) in addresses}

    def leads_etcd(self) -> bool:
        status = self.etcd_call("maintenance/status", self.name)
        return status["leader"] == status["header"]["member_id"]

    def among(self, words: str) -> set[str]:
        workers, leader = self.layout["workers"], self.layout["coordinator"]["host"]
        half = {leader, *[w["host"] for w in sorted(workers, key=lambda w: (w["layers"], w["host"]))[::2]]}
        relays = sorted(self.relays() - {leader}) if "relay" in words and self.name in self.hosts else []
        pools = [sorted(w["host"] for w in workers if layer in w["layers"]) for layer in range(1, 9)]
        groups = {
            "crowded": max(pools, key=len)[:1],
            "paired": [pool[0] for pool in pools if len(pool) == 2][:1],
            "spare": self.hosts[2 * STAGES :],
            "etcd-leader": [self.name]
            if "etcd-leader" in words and self.name in self.etcd and self.leads_etcd()
            else [],
            "relay": relays[:1],
            "relays": relays,
            "leader": {leader},
            "holders": {w["host"] for w in workers if 4 in w["layers"]},
            "half": half,
            "others": {*self.hosts, *self.etcd} - half - {self.etcd[0]},
            "most": self.hosts[STAGES - 1 :],
            "hosts": self.hosts,
            "etcd": self.etcd,
            "everyone": [*self.hosts, *self.etcd, self.store],
            "store": [self.store],
            "stranger": [os.environ["AUDIT_STRANGER"]],
            **{f"etcd{number}": [member] for number, member in enumerate(self.etcd)},
            **{str(number): [self.hosts[number % len(self.hosts)]] for number in range(32)},
        }
        return {name for word in words.split() for name in groups[word]}

    def perform(self, act: Act) -> None:
        self.tape.until(act.at - 0.5)  # All must choose before the first strikes, and changes the layout.
        if self.name not in self.among(act.who):
            return
        peers = self.among(act.peers) - {self.name}
        if self.name in self.etcd:
            peers &= set(self.etcd)
        self.tape.until(act.at)
        try:
            with getattr(self, act.what.split()[0])(act, peers):
                self.tape.note("fault", what=act.what, seconds=act.seconds, who=act.who, peers=act.peers, began=act.at)
                time.sleep(act.seconds)
        except Exception as error:
            self.tape.note("trouble", what=act.what, error=repr(error))

    def send(self, processes: list[psutil.Process], number: int) -> None:
        for process in processes:
            with contextlib.suppress(psutil.Error):
                process.send_signal(number)

    def last_update(self) -> list[Any]:
        return json.loads((self.tape.out / "run.updates").read_text().splitlines()[-1])

    def wipe(self) -> None:
        for path in self.tape.disk.iterdir():
            if path.name not in ("ticks", "lost+found"):
                shutil.rmtree(path) if path.is_dir() else path.unlink()
        self.tape.note("wiped")

    @contextlib.contextmanager
    def kill(self, act: Act, _: set[str]) -> Iterator[None]:
        self.held += 1
        family = family_of(self.process)
        if act.what == "kill worker":
            family = [p for p in family if p.pid == self.last_update()[1]]
        self.send(family, signal.SIGSTOP)
        self.send(family, signal.SIGKILL)
        yield
        if "wipe" in act.what:
            self.wipe()
        self.held -= 1

    @contextlib.contextmanager
    def term(self, act: Act, _: set[str]) -> Iterator[None]:
        self.held += 1
        self.process.terminate()
        yield
        if act.at == STOP_AT:  # The last start names an end, at a step where the reference evaluates too.
            self.steps = (json.loads(self.tape.ask("stopped", "status", DIR, "--json"))["saved"] + 240) // 40 * 40
        self.held -= 1

    @contextlib.contextmanager
    def freeze(self, act: Act, _: set[str]) -> Iterator[None]:
        self.send(family := family_of(self.process), signal.SIGSTOP)
        yield
        self.send(family, signal.SIGCONT)

    @contextlib.contextmanager
    def cut(self, act: Act, peers: set[str]) -> Iterator[None]:
        """Packets vanish without a word, in the directions that the act names."""
        ways = {"cut in": ["from {} blackhole"], "cut out": ["to {} lookup 77"]}
        rules = ways.get(act.what, [*ways["cut in"], *ways["cut out"]])
        rules = [rule.format(socket.gethostbyname(peer)) for peer in peers for rule in rules]
        subprocess.run(["ip", "-b", "-"], input="".join(f"rule add pref 5 {r}\n" for r in rules), text=True, check=True)
        yield
        subprocess.run(["ip", "-b", "-"], input="".join(f"rule del pref 5 {r}\n" for r in rules), text=True, check=True)

    block = cut  # Only from the store, which is no reason for an eviction.

    @contextlib.contextmanager
    def throttle(self, act: Act, _: set[str]) -> Iterator[None]:
        def stutter(family: list[psutil.Process], until: float) -> None:
            while self.tape.now() < until:
                for number in (signal.SIGSTOP, signal.SIGCONT):
                    self.send(family, number)
                    time.sleep(0.01)

        spawn(stutter, family_of(self.process), act.at + act.seconds)
        yield

    def ask_job(self, what: str) -> None:
        """Returns as soon as the job has done it."""
        (request := self.tape.out / what).touch()
        until = self.tape.now() + 4
        while request.exists() and self.tape.now() < until:
            time.sleep(0.005)
        undone = request.exists()
        request.unlink(missing_ok=True)
        assert not undone, "this worker is not training"

    @contextlib.contextmanager
    def hang(self, act: Act, _: set[str]) -> Iterator[None]:
        self.ask_job("hang")
        yield

    @contextlib.contextmanager
    def flip(self, act: Act, _: set[str]) -> Iterator[None]:
        """Flips one bit from outside, at whatever point of its step the worker happens to be, or spoils an update."""
        if act.what == "flip update":
            (me,) = (worker for worker in self.layout["workers"] if worker["host"] == self.name)
            self.ask_job(f"spoil {(layer := min(set(me['layers']) - {0}))}")
            self.tape.note("flip", pid=me["pid"], layer=layer, step=self.last_update()[3], spoilt=True)
            yield
            return
        time.sleep(random.random() / 2)
        moment, pid, layer, step, _, _, weight, average = self.last_update()
        assert time.monotonic() - moment < 3, "this worker is not training"
        address = (weight if "weight" in act.what else average) + 4 * random.randrange(300) + 2
        memory = os.open(f"/proc/{pid}/mem", os.O_RDWR)
        os.pwrite(memory, bytes([os.pread(memory, 1, address)[0] ^ 1 << random.randrange(8)]), address)
        os.close(memory)
        self.tape.note("flip", pid=pid, layer=layer, step=step)
        yield

    @contextlib.contextmanager
    def clock(self, act: Act, _: set[str]) -> Iterator[None]:
        if "AUDIT_SHARED_CLOCK" in os.environ:  # A rehearsal leaves the clock alone.
            yield
            return
        jump = 7200 if "ahead" in act.what else -86400
        time.clock_settime(time.CLOCK_REALTIME, time.time() + jump)
        yield
        time.clock_settime(time.CLOCK_REALTIME, time.time() - jump)

    @contextlib.contextmanager
    def fill(self, act: Act, _: set[str]) -> Iterator[None]:
        """A bucket is full when it is over its quota."""
        if act.what == "fill disk":
            with full(self.tape):
                yield
            return
        quota = (
            "printf 's3.bucket.quota -name runs -op set -sizeMB {}\\ns3.bucket.quota.enforce -apply\\n' | weed shell"
        )
        shell(quota.format(1) + " -master=127.0.0.1:9333")
        yield
        shell(quota.format(100_000) + " -master=127.0.0.1:9333")

    def slow(self, act: Act, _: set[str]) -> Any:
        return contextlib.nullcontext()

    lossy = slow

    @contextlib.contextmanager
    def sniff(self, act: Act, _: set[str]) -> Iterator[None]:
        self.tape.note("sniff", **stranger.sniff(act.seconds, self.store))
        yield

    @contextlib.contextmanager
    def browse(self, act: Act, _: set[str]) -> Iterator[None]:
        before = family_of(self.process)
        answers = stranger.browse(self.dashboard)
        servers = [p for p in family_of(self.process) if p not in before]
        told = any(os.environ["UNBROKEN_TOKEN"] in p.environ().values() for p in servers)
        self.tape.note("browse", servers=len(servers), told=told, **answers)
        yield

    @contextlib.contextmanager
    def intrude(self, act: Act, _: set[str]) -> Iterator[None]:
        yield
        self.tape.ask("wrong token", *self.join(), UNBROKEN_TOKEN="f" * 64)
        self.tape.ask("wrong data", *self.join(), "--set=seed=1")

    @contextlib.contextmanager
    def junk(self, act: Act, _: set[str]) -> Iterator[None]:
        for host in self.hosts:
            spawn(lambda host: self.tape.note("junk", to=host, sent=stranger.junk(host, act.seconds)), host)
        yield

    def etcd_call(self, verb: str, member: str = "", **fields: str) -> Any:
        request = urllib.request.Request(f"http://{member or self.etcd[0]}:2379/v3/{verb}", json.dumps(fields).encode())
        return json.load(urllib.request.urlopen(request, timeout=5))

    @contextlib.contextmanager
    def forge(self, act: Act, _: set[str]) -> Iterator[None]:
        """Reads all of etcd, and points each entry at the stranger. Then it takes the forgeries away."""
        entries = self.etcd_call("kv/range", key="AA==", range_end="AA==")["kvs"]
        values = {entry["key"]: base64.b64decode(entry.get("value", "")) for entry in entries}
        found = secrets_in(b"".join([*values.values(), *map(base64.b64decode, values)]))
        self.tape.note("scan", place="etcd", items=len(entries), secrets=found, values=repr(values))
        for key, value in values.items():
            for host in reversed(self.hosts):
                value = value.replace(socket.gethostbyname(host).encode(), socket.gethostbyname(self.name).encode())
            self.etcd_call("kv/put", key=key, value=base64.b64encode(value).decode())
        yield
        for key in values:
            self.etcd_call("kv/deleterange", key=key)

    def witness(self) -> None:
        """The store's machine trains the reference, reads every save, and asks the last questions."""
        directory = str(self.tape.out / "reference")
        command = [*UNBROKEN, "reference", *self.job, f"--dir={directory}", "--set=steps=1600"]
        reference = self.tape.start("reference", command, AUDIT_BURN="0")
        state = ""
        while state != "finished":
            time.sleep(0.5)
            with contextlib.suppress(Exception):
                self.tape.look(self.bucket)
                state = self.status()["state"]
        reference.wait()
        self.tape.conclude(DIR, self.bucket, directory)

    def main(self) -> None:
        if self.tape.keep_time() and self.name in self.hosts[::2]:
            self.wipe()
        if not Path("/sys/class/net/sink").exists():
            shell(
                "ip link add name sink type veth peer name drain; ip link set sink arp off up; ip link set drain up;"
                f"ip route add default dev sink src {socket.gethostbyname(self.name)} table 77;"
                "ip rule add pref 10 lookup local; ip rule del pref 0;"
                "for filter in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 0 >$filter; done"
            )
        for act in SCRIPT:
            if act.at > self.tape.now():
                spawn(self.perform, act)
        self.tape.until(0)
        if self.name == self.store:
            return self.witness()
        if self.name not in self.hosts + self.etcd:
            while "finished" not in self.tape.ask("status", "status", DIR, "--json"):
                time.sleep(10)
            return self.tape.note("done")
        serving = spawn(self.serve)
        while serving.join(10) or serving.is_alive():
            with contextlib.suppress(psutil.Error, OSError):
                self.name in self.hosts and self.tape.survey(self.process)
        return time.sleep(1)


if __name__ == "__main__":
    Machine().main()
