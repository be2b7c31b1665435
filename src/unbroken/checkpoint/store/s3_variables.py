"""The AWS_* variables, as shells, secrets files and other tools spell them.

The client reads them from the environment itself, and its errors name none. So each is checked here first.
"""

import os
import re
import ssl
from pathlib import Path
from urllib.parse import urlsplit

from unbroken.errors import Refused

_CHECKED = re.compile(r"AWS_.*(KEY|TOKEN|REGION|ENDPOINT|ROLE|CREDENTIALS|CA_BUNDLE)")
_SECRET = re.compile(r"AWS_.*(KEY|TOKEN)")
_ENDPOINTS = ("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL", "AWS_ENDPOINT")
_KEYS = ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY")


def check_variables() -> None:
    """Raises `Refused` for a value that cannot be meant. Unsets the empty ones, which AWS's own tools ignore."""
    for name, value in _variables().items():
        if not value:
            del os.environ[name]
        elif _CHECKED.match(name) and (flaw := _flaw(name, value)):
            raise Refused(f"{name} {flaw}")
    for given, missing in (_KEYS, _KEYS[::-1]):
        if given in os.environ and missing not in os.environ:
            raise Refused(f"{given} is set, but {missing} is not. Set both, or neither to use this host's role.")


def _variables() -> dict[str, str]:
    return {name: value for name, value in os.environ.items() if name.startswith("AWS_")}


def _flaw(name: str, value: str) -> str | None:
    """Never quotes the value, which may be a secret."""
    if value.startswith("\N{BYTE ORDER MARK}"):
        return "begins with a byte order mark, as some editors save one. Remove it."
    if not value.isprintable():
        return "has a line break or another control character, as `echo` adds one. Remove it."
    if value != value.strip():
        return "begins or ends with a space. Remove it."
    if value[0] == value[-1] and value[0] in "'\"":
        return "is in quotes, which an env file for Docker or Kubernetes keeps as part of the value. Remove them."
    if name in _ENDPOINTS and not _is_web_address(value):
        return "is not a URL like https://s3.example.com or http://store:9000."
    if name.endswith("_REGION") and not re.fullmatch(r"[\w.:-]+", value):
        return "is not the code of a region, like us-east-1."
    return None


def _is_web_address(value: str) -> bool:
    try:
        url = urlsplit(value)
        return url.scheme in ("http", "https") and bool(url.hostname) and url.port != 0 and " " not in value
    except ValueError:
        return False


def uses_plain_http() -> bool:
    endpoints = [value for name, value in _variables().items() if name.startswith("AWS_ENDPOINT")]
    return any(endpoint.lower().startswith("http://") for endpoint in endpoints)


def server_port() -> int:
    url = urlsplit(next((os.environ[name] for name in _ENDPOINTS if name in os.environ), "https://"))
    return url.port or (80 if url.scheme == "http" else 443)


def trusted_authorities() -> bytes | None:
    """The certificates of AWS_CA_BUNDLE, which are trusted beside the system's."""
    if "AWS_CA_BUNDLE" not in os.environ:
        return None
    path = Path(os.path.expanduser(os.environ["AWS_CA_BUNDLE"]))
    try:
        certificates = path.read_bytes()
    except OSError as error:
        raise Refused(f"AWS_CA_BUNDLE names {path}, which cannot be read: {error.strerror}.") from None
    if ssl.PEM_HEADER.encode() not in certificates:
        raise Refused(f"AWS_CA_BUNDLE names {path}, which has no certificate in the PEM format.")
    return certificates


def variables_quoted_in(message: str) -> list[str]:
    """The names of those whose values the client's `message` complains of."""
    return [name for name, value in _variables().items() if _as_a_word(value).search(message)]


def without_secrets(message: str) -> str:
    for name, value in _variables().items():
        if value and _SECRET.match(name):
            message = _as_a_word(value).sub("***", message)
    return re.sub(r"://[^/\s]*@", "://", message)


def _as_a_word(value: str) -> re.Pattern[str]:
    return re.compile(rf"(?<!\w){re.escape(value)}(?!\w)")


def advice_on(code: str | None) -> str:
    """What to check after the server has answered with the error `code`, or has not answered."""
    if "AWS_ACCESS_KEY_ID" not in os.environ:
        return (
            "check the server, the bucket and this host's role. AWS_ACCESS_KEY_ID is not set, and neither AWS_PROFILE "
            "nor ~/.aws is read: `aws configure export-credentials --format env` prints a profile's variables"
        )
    match code:
        case "InvalidAccessKeyId":
            return "the server does not know AWS_ACCESS_KEY_ID; a temporary key also needs AWS_SESSION_TOKEN"
        case "SignatureDoesNotMatch":
            return "AWS_SECRET_ACCESS_KEY does not belong to AWS_ACCESS_KEY_ID"
        case "ExpiredToken" | "InvalidToken":
            return "renew AWS_SESSION_TOKEN and its keys"
        case "PermanentRedirect" | "AuthorizationHeaderMalformed":
            return "set AWS_REGION to the bucket's region"
    return "check the server, the bucket, the AWS_* variables and this host's clock"
