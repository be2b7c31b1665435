"""The run's token, as the user gives it."""

import os


def given_token() -> str:
    """Empty if there is none. It is read as bytes, since a random token need not be valid UTF-8.

    One secrets file gives the token with a line break or quotes through one tool, and without them through another. So
    that all hosts agree, what surrounds it is no part of it.
    """
    given = os.environb.get(b"UNBROKEN_TOKEN", b"").decode(errors="backslashreplace")
    return given.strip(" \t\r\n'\"\N{BYTE ORDER MARK}")
