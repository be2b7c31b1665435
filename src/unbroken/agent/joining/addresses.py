"""A host's own address: the one that it listens on, and the one that it gives to other hosts."""

import ipaddress
import re
import socket
from collections import Counter
from contextlib import closing, suppress

import psutil
import zmq
from msgspec.structs import replace

from unbroken.comm.etcd import Etcd, EtcdAway
from unbroken.comm.etcd_member import Member
from unbroken.comm.settings import Settings
from unbroken.comm.sockets import Keys, Network, Socket
from unbroken.errors import Refused, UnbrokenError

_ALL = "0.0.0.0"
_HOST = re.compile(r"[A-Za-z0-9][A-Za-z0-9_-]{0,62}(\.[A-Za-z0-9_-]{1,63})*\.?")
_PROBE_SECONDS = 3.0


class Unreachable(Exception):
    """A host cannot use its own address. That may pass: a new machine's name takes a while to be known."""


def check_addresses(settings: Settings) -> Settings:
    """Refuses an --advertise that no host could dial, and replaces an interface in --bind with its address."""
    if (name := settings.advertise) and (name == _ALL or not _HOST.fullmatch(name)):
        raise Refused(f"--advertise {name!r} is not one host's name or IPv4 address. Give that alone, with no port.")
    if (entries := psutil.net_if_addrs().get(settings.bind)) is None:
        return replace(settings, bind=_ALL) if settings.bind == "*" else settings
    if not (found := [entry.address for entry in entries if entry.family == socket.AF_INET]):
        raise Refused(f"The interface {settings.bind} has no IPv4 address. Give --bind another.")
    return replace(settings, bind=found[0])


def with_addresses(settings: Settings) -> Settings:
    """Fills in whichever of --bind and --advertise was left out."""
    if settings.advertise:
        return replace(settings, bind=settings.bind or _ALL)
    address = settings.bind if settings.bind not in ("", _ALL) else find_address(settings.etcd)
    return replace(settings, bind=settings.bind or address, advertise=address)


def describe_unreachable(settings: Settings) -> str:
    """Why this host could not reach a coordinator of its own, or "". Raises if its name is unknown."""
    with closing(Network(Keys("", ""), settings)) as network:
        return _describe_unreachable(*network.listen(zmq.PULL))


def _describe_unreachable(listener: Socket, address: str) -> str:
    host, _, port = address.rpartition(":")
    with closing(listener), socket.socket() as probe:
        probe.settimeout(_PROBE_SECONDS)
        try:
            probe.connect((host, int(port)))
        except socket.gaierror as error:
            raise Unreachable(f"This host's name {host} is unknown ({error}). Check --advertise.") from None
        except OSError as error:
            return f"This host cannot reach itself at {address} ({error}). Check --advertise, --bind and the firewall."
    return ""


def find_address(endpoints: str) -> str:
    """This host's address on its route to etcd, which all hosts reach. It is loopback only if --etcd says so."""
    found = []
    for endpoint in endpoints.split(","):
        with suppress(EtcdAway, UnbrokenError):
            found.append(Etcd(endpoint).local_address())
    if not found:
        raise EtcdAway(f"There is no route to etcd at {endpoints}. Check --etcd.")
    if public := [address for address in found if not _is_loopback(address)]:
        return public[0]
    members = [endpoint.strip().rpartition("://")[2] for endpoint in endpoints.split(",")]
    if all(member.startswith(("127.", "localhost")) for member in members):
        return found[0]
    # Debian resolves a machine's own name to loopback, so the route may use loopback although etcd is public.
    return _address_of_local_etcd({member.rpartition(":")[2] for member in members}) or found[0]


def is_on_this_machine(endpoints: str) -> bool:
    """Whether any of these is, each a HOST:PORT as in --etcd."""
    for endpoint in endpoints.split(","):
        with suppress(OSError), socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as probe:
            probe.bind((Member(endpoint.strip(), "").address[0], 0))  # Only an address of its own can be bound.
            return True
    return False


def _address_of_local_etcd(ports: set[str]) -> str:
    """The address at which other hosts reach an etcd on this machine. Empty if the machine is on no network."""
    running = {name for name, state in psutil.net_if_stats().items() if state.isup}
    entries = [entry for name, some in psutil.net_if_addrs().items() if name in running for entry in some]
    own = [entry.address for entry in entries if entry.family == socket.AF_INET and not _is_loopback(entry.address)]
    if len(own) <= 1:
        return "".join(own)
    ends = [(one.laddr, one.raddr) for one in psutil.net_connections("tcp") if one.laddr and one.raddr]
    clients = {(near.ip.removeprefix("::ffff:"), far.ip) for near, far in ends if str(near.port) in ports}
    if not (uses := Counter(address for address, _ in clients if address in own)):
        raise Unreachable(
            f"This host has the addresses {', '.join(own)}, and no other host has reached its etcd at any of them. "
            "Start another host, or give --bind the address on the cluster's network."
        )
    return uses.most_common(1)[0][0]


def _is_loopback(address: str) -> bool:
    return ipaddress.ip_address(address).is_loopback
