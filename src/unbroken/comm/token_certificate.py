"""TLS for an etcd that only the holders of a run's token may use. Its address begins with `token://`.

The token determines one key. The server and every client present that key's certificate, and trust no other.
As a program, this writes etcd's two files into the current folder, for the token in UNBROKEN_TOKEN.
"""

import hashlib
import ssl
from datetime import datetime
from pathlib import Path

from unbroken.comm.secret import given_token
from unbroken.memory_files import create_memory_file

SCHEME = "token://"
KEY_FILE, CERTIFICATE_FILE = "key.pem", "certificate.pem"


def _key_and_certificate(token: str) -> tuple[bytes, bytes]:
    """In PEM. The token is stretched, since anyone who connects gets the certificate and can test guesses with it."""
    # Every worker would inherit these modules, and none needs them.
    from cryptography import x509
    from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
    from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

    seed = hashlib.pbkdf2_hmac("sha256", token.encode(), b"unbroken etcd", 20_000)
    key, name = Ed25519PrivateKey.from_private_bytes(seed), x509.Name.from_rfc4514_string("O=Unbroken")
    always = datetime(1970, 1, 1), datetime(9999, 1, 1)
    draft = x509.CertificateBuilder(name, name, key.public_key(), 1, *always)
    certificate = draft.add_extension(x509.BasicConstraints(ca=True, path_length=0), critical=True).sign(key, None)
    return key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()), certificate.public_bytes(Encoding.PEM)


def write_server_files(token: str, private_folder: Path) -> None:
    for name, data in zip((KEY_FILE, CERTIFICATE_FILE), _key_and_certificate(token), strict=True):
        (private_folder / name).write_bytes(data)


def client_context(token: str) -> ssl.SSLContext:
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False  # The key identifies the server.
    with open(create_memory_file("unbroken-key"), "wb", buffering=0) as file:
        file.writelines(_key_and_certificate(token))
        context.load_cert_chain(path := f"/proc/self/fd/{file.fileno()}")
        context.load_verify_locations(path)
    return context


if __name__ == "__main__":
    write_server_files(given_token(), Path())
