"""The run's token, as the user gives it."""

import os


def given_token() -> str:
    """Empty if there is none. It is read as bytes, since a random token need not be valid UTF-8."""
    return os.environb.get(b"UNBROKEN_TOKEN", b"").decode(errors="backslashreplace")
