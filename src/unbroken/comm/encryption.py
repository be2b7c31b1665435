"""The encryption of a connection between two workers: Noise_NNpsk0_25519_AESGCM_SHA256. It has no sockets.

The names follow the Noise Protocol Framework, revision 34. The pre-shared key is the launch's secret, and each end adds
a fresh X25519 key. So a recording can neither be replayed, nor be read by someone who learns the token later.

Data flows only from the end that dialled. Unlike in Noise, a message after the handshake may exceed 64 KiB.
"""

import hashlib
import hmac
import os
from typing import Any

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey
from cryptography.hazmat.primitives.ciphers.aead import AESGCM

_PROTOCOL = b"Noise_NNpsk0_25519_AESGCM_SHA256"
_KEY_BYTES = 32
TAG_BYTES = 16
"""What encryption adds to each message."""
PROLOGUE = b"unbroken link 1\n"
GREETING_BYTES = len(PROLOGUE) + _KEY_BYTES + TAG_BYTES
"""The length of each of the handshake's two messages. Both start with the prologue, which tells them from junk."""
_MESSAGES_PER_KEY = 4096
"""AES-GCM weakens after some hundred gigabytes under one key. This many messages hold about 6 GiB at most."""
_REKEY_NONCE = 2**64 - 1


class Forged(ConnectionError):
    """The bytes are not from a holder of the launch's secret, or were changed on the way."""


class Cipher:
    """Encrypts a series of messages, or decrypts them in the same order."""

    def __init__(self, key: bytes) -> None:
        self._aes, self._count = AESGCM(key), 0

    def encrypt(self, plain: Any, out: memoryview, associated: bytes = b"") -> None:
        nonce = self._next_nonce()
        self._aes.encrypt_into(nonce, plain, associated, out)

    def decrypt(self, encrypted: Any, out: memoryview, associated: bytes = b"") -> None:
        nonce = self._next_nonce()
        try:
            self._aes.decrypt_into(nonce, encrypted, associated, out)
        except InvalidTag:
            raise Forged from None

    def _next_nonce(self) -> bytes:
        if self._count and self._count % _MESSAGES_PER_KEY == 0:
            self._aes = AESGCM(self._aes.encrypt(_nonce(_REKEY_NONCE), bytes(_KEY_BYTES), b"")[:_KEY_BYTES])
        self._count += 1
        return _nonce(self._count - 1)


class Handshake:
    """One end's half of the handshake `-> psk, e` and `<- e, ee`. Every connection needs a new one."""

    def __init__(self, secret: bytes) -> None:
        self._ephemeral = X25519PrivateKey.from_private_bytes(os.urandom(_KEY_BYTES))
        self._hash = self._chaining_key = _PROTOCOL  # The name is exactly as long as a hash.
        self._mix_hash(PROLOGUE)
        self._chaining_key, digest, key = _hkdf(self._chaining_key, secret)
        self._mix_hash(digest)
        self._cipher = Cipher(key)

    def greet(self) -> bytes:
        """For the end that dials: the first message."""
        return self._write_ephemeral() + self._write_tag()

    def answer(self, greeting: bytes) -> tuple[bytes, Cipher]:
        """For the end that listens: the second message, and the cipher to receive with.

        A greeting may be a replay. Only a message that the cipher accepts shows that the other end has the secret.
        """
        theirs = self._read_ephemeral(greeting)
        self._read_tag(greeting)
        start = self._write_ephemeral()
        self._mix_shared_secret(theirs)
        return start + self._write_tag(), self._split()

    def finish(self, answer: bytes) -> Cipher:
        """For the end that dials: the cipher to send with."""
        self._mix_shared_secret(self._read_ephemeral(answer))
        self._read_tag(answer)
        return self._split()

    def _write_ephemeral(self) -> bytes:
        self._mix_ephemeral(public := self._ephemeral.public_key().public_bytes_raw())
        return PROLOGUE + public

    def _read_ephemeral(self, message: bytes) -> bytes:
        if len(message) != GREETING_BYTES or not message.startswith(PROLOGUE):
            raise Forged
        self._mix_ephemeral(public := message[len(PROLOGUE) : -TAG_BYTES])
        return public

    def _write_tag(self) -> bytes:
        """The encryption of an empty payload."""
        self._cipher.encrypt(b"", tag := memoryview(bytearray(TAG_BYTES)), self._hash)
        self._mix_hash(bytes(tag))
        return bytes(tag)

    def _read_tag(self, message: bytes) -> None:
        self._cipher.decrypt(tag := message[-TAG_BYTES:], memoryview(bytearray()), self._hash)
        self._mix_hash(tag)

    def _mix_ephemeral(self, public: bytes) -> None:
        self._mix_hash(public)
        self._mix_key(public)

    def _mix_shared_secret(self, theirs: bytes) -> None:
        try:
            self._mix_key(self._ephemeral.exchange(X25519PublicKey.from_public_bytes(theirs)))
        except ValueError:  # A point of low order.
            raise Forged from None

    def _mix_hash(self, data: bytes) -> None:
        self._hash = hashlib.sha256(self._hash + data).digest()

    def _mix_key(self, material: bytes) -> None:
        self._chaining_key, key, _ = _hkdf(self._chaining_key, material)
        self._cipher = Cipher(key)

    def _split(self) -> Cipher:
        return Cipher(_hkdf(self._chaining_key, b"")[0])


def _nonce(count: int) -> bytes:
    return count.to_bytes(12, "big")


def _hkdf(chaining_key: bytes, material: bytes) -> tuple[bytes, bytes, bytes]:
    key = hmac.digest(chaining_key, material, "sha256")
    first = hmac.digest(key, b"\x01", "sha256")
    second = hmac.digest(key, first + b"\x02", "sha256")
    return first, second, hmac.digest(key, second + b"\x03", "sha256")


# OpenSSL sets itself up in the first handshake. Here that happens once for a host, before its workers are forked.
Handshake(bytes(_KEY_BYTES)).answer(Handshake(bytes(_KEY_BYTES)).greet())
