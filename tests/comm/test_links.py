"""Someone without the token can neither use, read, change nor replay a connection between two workers."""

import random
import socket
from collections import deque
from collections.abc import Callable, Iterator
from contextlib import suppress

import pytest
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from tests.support import attacks
from tests.support.attacks import Tap, connect, say
from tests.support.loopback import KEYS, TOKEN, RawPeer, network_of
from tests.support.servers import eventually
from unbroken.comm.encryption import GREETING_BYTES, PROLOGUE, TAG_BYTES, Forged, Handshake
from unbroken.comm.links import IncomingLink, OutgoingLink, Record
from unbroken.comm.sockets import LARGEST_FRAME, Keys, Network

RECORDS = [(b"first", b"gradient" * 3), (b"second", b""), (b"third", b"x")]


@pytest.fixture
def network() -> Iterator[Network]:
    with network_of(KEYS) as made:
        yield made


class Path:
    """Two ends that have shaken hands. The test carries the bytes between them."""

    def __init__(self, secret: bytes | None = KEYS.link_secret) -> None:
        (out, self._from_sender), (self._to_receiver, into) = (socket.socketpair() for _ in range(2))
        for line in (out, into, self._from_sender):
            line.setblocking(False)
        self.sender, self.receiver = OutgoingLink(out, secret), IncomingLink(into, secret)
        self._records: list[Record] = []
        if secret:
            self.deliver(self.wire())
            self._from_sender.send(self._to_receiver.recv(GREETING_BYTES))
            self.sender.read()
            assert not self.receiver.is_trusted
            self.deliver(self.wire())
        assert self.receiver.is_trusted

    def wire(self, *records: tuple[bytes, bytes]) -> bytes:
        self.sender.write(deque(Record(*record) for record in records))
        return self._from_sender.recv(1 << 17)

    def deliver(self, data: bytes) -> None:
        self._to_receiver.sendall(data)
        self.receiver.read(self._records)

    @property
    def received(self) -> list[tuple[bytes, bytes]]:
        return [(bytes(header), bytes(frame)) for header, frame in self._records if header]


@pytest.mark.parametrize("secret", [None, KEYS.link_secret], ids=["plain", "encrypted"])
def test_records_survive_any_cuts_of_the_stream_and_changes_of_key(secret: bytes | None) -> None:
    path, draw, sent = Path(secret), random.Random(0), []
    for _ in range(300):
        sent += (records := [(draw.randbytes(draw.randint(1, 9)), draw.randbytes(draw.randrange(40))) for _ in "abcde"])
        data = path.wire(*records)
        while data:
            path.deliver(data[: (cut := draw.randint(1, 200))])
            data = data[cut:]
    assert path.received == sent


def test_no_flipped_bit_is_delivered() -> None:
    for place in range(len(Path().wire(*RECORDS))):
        data = bytearray((path := Path()).wire(*RECORDS))
        data[place] ^= 1 << place % 8
        with pytest.raises(Forged):
            path.deliver(data)
        assert path.received in ([], RECORDS[:1], RECORDS[:2])


@pytest.mark.parametrize(
    "meddle",
    [lambda a, b, c: a + a, lambda a, b, c: a + c + b, lambda a, b, c: a + Path().wire(*RECORDS)[len(a) :]],
    ids=["repeated", "reordered", "from another connection"],
)
def test_a_record_counts_only_in_its_own_place(meddle: Callable[..., bytes]) -> None:
    path = Path()
    with pytest.raises(Forged):
        path.deliver(meddle(*map(path.wire, RECORDS)))
    assert path.received == RECORDS[:1]


def test_a_record_that_is_too_long_is_refused_before_it_has_arrived() -> None:
    with pytest.raises(ConnectionAbortedError):
        (path := Path()).deliver(path.wire((b"header", bytes(LARGEST_FRAME + 1)))[:100])


def test_the_bytes_are_those_of_another_implementation_of_noise() -> None:
    """They were recorded from the package `noiseprotocol`. The last message comes after a change of key."""
    dialler, listener = Handshake(b"s" * 32), Handshake(b"s" * 32)
    dialler._ephemeral, listener._ephemeral = (X25519PrivateKey.from_private_bytes(key * 32) for key in (b"a", b"b"))
    answer, _ = listener.answer(greeting := dialler.greet())
    cipher, messages = dialler.finish(answer), [memoryview(bytearray(4 + TAG_BYTES)) for _ in range(4097)]
    for message in messages:
        cipher.encrypt(b"data", message)
    assert [bytes(part).removeprefix(PROLOGUE).hex() for part in (greeting, answer, *messages[:2], messages[-1])] == [
        "4049502db92ca2342c3f92dac5d6de7c85db5df5407a5b4996ce39f2efb7e827abaaaaa08c16cb68ffbca0c9fe54afc7",
        "4a4f8ccde198d66e99b4c014418a3223ce256c98900ae4a6811fd10f7eb84c2c84f6400bb0e240d5dc5d6370fe6ba283",
        "aaaa7bb9ee045b821c8adbc13a7642e832178b7e",
        "f062d6669143a5c2ee1df8e7f7610042059255fc",
        "eb766dff1e6e023751cce0c2544f7cce0f0cfd0c",
    ]


@pytest.mark.parametrize("keys", [Keys("another", "run"), Keys(TOKEN, "another"), Keys(TOKEN, "run", "another")])
def test_the_keys_of_another_token_run_or_launch_shake_no_hands(keys: Keys) -> None:
    with pytest.raises(Forged):
        Handshake(KEYS.link_secret).answer(greeting := Handshake(keys.link_secret).greet())
    for is_mirrored in (False, True):
        own = (dialler := Handshake(KEYS.link_secret)).greet()
        with pytest.raises(Forged):
            dialler.finish(own if is_mirrored else Handshake(keys.link_secret).answer(greeting)[0])


def test_a_capture_shows_no_key_or_message_and_cannot_be_replayed_to_either_end(network: Network) -> None:
    client, server = RawPeer(network), RawPeer(network)
    with Tap(server.address) as tap:
        client.send(tap.address, b"header", b"gradient" * 100)
        eventually(lambda: server.received, "the message")
    for secret in (b"header", b"gradient", TOKEN.encode(), KEYS.link_secret):
        assert secret not in tap.sent + tap.answered
    say(connect(server.address), bytes(tap.sent))
    assert len(server.received) == 1
    with socket.create_server(("127.0.0.1", 0)) as fake:
        client.send(f"127.0.0.1:{fake.getsockname()[1]}", b"header", b"gradient")
        assert len(say(fake.accept()[0], bytes(tap.answered))) <= GREETING_BYTES


def test_strangers_who_say_junk_or_nothing_are_hung_up_on(network: Network) -> None:
    member, server = RawPeer(network), RawPeer(network)
    replayed = Handshake(KEYS.link_secret).greet()
    lines = {data: connect(server.address) for data in (replayed, *attacks.junk(seed=0))}
    for data, line in lines.items():
        with suppress(ConnectionError):
            line.sendall(data)
    for data, line in lines.items():
        assert len(say(line, b"")) == GREETING_BYTES * (data == replayed)
    member.send(server.address, b"member")
    assert eventually(lambda: server.received, "the message") == [(b"member", b"")]
