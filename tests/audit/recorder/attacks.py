"""What someone without the token tries. Each attack takes the machine that it runs on and the time at which to stop."""

import http.client
import json
import os
import random
import socket
import time
from base64 import b64decode, b64encode
from contextlib import suppress
from pathlib import Path
from urllib.parse import urlparse
from urllib.request import urlopen

from ..history import Row
from .machine import Machine

WIRE_MARKER = b"seen on the wire"  # As in jobs/witness.py.
_GREETINGS = [b"\xff" + bytes(8) + b"\x7f\x03\x01" + name.ljust(52, b"\0") for name in (b"NULL", b"CURVE", b"PLAIN")]
_OPENINGS = [b"", b"GET / HTTP/1.1\r\n\r\n", b"\x01\x00", *_GREETINGS]
_FRAMES = [
    b"",
    b"\x02" + b"\x7f" * 8,
    b"\x06" + (2**40).to_bytes(8),
    b"\x04\xc8\x05HELLO\x01\x00",
    b"\x04\x19\x05READY",
]


def junk(machine: Machine, until: float) -> None:
    """Sends every port of every host noise, other protocols, and ZeroMQ greetings followed by false frame sizes."""

    def flood(host: str) -> None:
        draw, connections, (low, high) = random.Random(host), 0, machine.config.ports
        while machine.now() < until:
            for port in range(low, high + 1):
                with suppress(OSError), socket.create_connection((host, port), 1) as connection:
                    noise = draw.randbytes(draw.choice([0, 194, 9000]))
                    connection.sendall(draw.choice(_OPENINGS) + draw.choice(_FRAMES) + noise)
                    connections += 1
                    time.sleep(0.05)
            time.sleep(0.1)
        machine.write("junk", t=until, to=host, connections=connections)

    for thread in [machine.background(flood, host) for host in machine.config.hosts]:
        thread.join()


def forge(machine: Machine, until: float) -> None:
    """Searches etcd for secrets, points each entry at this machine, and deletes the forgeries at the end."""

    def call(verb: str, **fields: str) -> Row:
        url = f"http://{machine.config.etcd[0]}:2379/v3/kv/{verb}"
        return json.load(urlopen(url, json.dumps(fields).encode(), timeout=5))

    entries = {e["key"]: b64decode(e.get("value", "")) for e in call("range", key="AA==", range_end="AA==")["kvs"]}
    for key, value in entries.items():
        machine.look_for_secrets(b64decode(key) + value, "etcd")
        for host in reversed(machine.config.hosts):
            value = value.replace(socket.gethostbyname(host).encode(), socket.gethostbyname(machine.name).encode())
        call("put", key=key, value=b64encode(value).decode())
    machine.sleep_until(until)
    for key in entries:
        call("deleterange", key=key)


def intrude(machine: Machine, _: float) -> None:
    """Tries to join with a wrong token, and with another job."""
    command = machine.training_command(machine.config.steps)
    if not machine.single_host:
        machine.write("answer", label="wrong token", **machine.ask(*command, UNBROKEN_TOKEN="f" * 64))
    machine.write("answer", label="wrong job", **machine.ask(*command, f"--set=seed={machine.config.seed + 1}"))


def sniff(machine: Machine, until: float) -> None:
    """Searches this machine's packets for the job's marker tensor. Then sends the marker in the clear, as a control."""

    def listen(until: float) -> bytes:
        packets = []
        while machine.now() < until:
            with suppress(TimeoutError):
                packets.append(wire.recv(2**17))
        return b"".join(packets)

    with socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)) as wire:  # ETH_P_ALL
        wire.setsockopt(socket.SOL_SOCKET, 33, 2**26)  # SO_RCVBUFFORCE
        wire.settimeout(0.1)
        traffic = listen(until)
        with socket.socket(type=socket.SOCK_DGRAM) as plain:
            plain.sendto(WIRE_MARKER, (machine.config.observer, 9))
        control_seen = WIRE_MARKER in listen(machine.now() + 0.5)
    machine.look_for_secrets(traffic, "a packet", ["UNBROKEN_TOKEN", "AWS_SECRET_ACCESS_KEY"])  # S3 sends the key's id.
    machine.write("sniff", size=len(traffic), markers=traffic.count(WIRE_MARKER), control_seen=control_seen)


def browse(machine: Machine, _: float) -> None:
    """Asks this host's dashboard for what it should serve and for what it should not, and sends it noise."""
    url, before = urlparse(machine.latest("started")["dashboard"]), machine.processes()

    def get(path: str, **headers: str) -> int:
        connection = http.client.HTTPConnection(url.netloc, timeout=60)
        connection.request("GET", url.path.removesuffix("/") + path, headers=headers)
        return connection.getresponse().status

    codes = {"page": get("/"), "foreign_host": get("/metrics", Host="evil.example"), "store_file": get("/../run.json")}
    with socket.create_connection(("127.0.0.1", url.port)) as connection:
        connection.sendall(random.randbytes(5000))
    servers = [process for process in machine.processes() if process not in before]  # It starts on the first request.
    has_token = any(os.environ["UNBROKEN_TOKEN"] in process.environ().values() for process in servers)
    machine.write("browse", **codes, metrics=get("/metrics"), servers=len(servers), has_token=has_token)


def note_sockets(machine: Machine) -> None:
    """Records what any user of the machine can see of the command: its ports, socket folders and command lines."""
    processes = machine.processes()
    listening = [list(c.laddr) for process in processes for c in process.net_connections("tcp") if c.status == "LISTEN"]
    paths = {c.laddr for process in processes for c in process.net_connections("unix") if c.laddr.startswith("/")}
    modes = [Path(path).parent.stat().st_mode & 0o777 for path in paths]
    machine.look_for_secrets(" ".join(word for p in processes for word in p.cmdline()).encode(), "a command line")
    if processes:
        machine.write("sockets", listening=listening, modes=modes)
