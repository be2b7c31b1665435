"""Where `unbroken save`, `stop` and `drain` get the key that signs their orders.

It follows from UNBROKEN_TOKEN. Nobody knows a token that `unbroken run` has made for itself, so such a run leaves the
key in its user's notes while it lasts. The token is never written down.
"""

from contextlib import ExitStack

from unbroken.checkpoint.notes import HostNotes
from unbroken.checkpoint.records.orders import order_key
from unbroken.comm.secret import given_token
from unbroken.comm.settings import Credentials
from unbroken.errors import Refused

_NOTES = HostNotes("order-keys")


def leave_order_key(credentials: Credentials, stack: ExitStack) -> None:
    if credentials.token != given_token():
        _NOTES.write_secret(credentials.launch, order_key(credentials))
        stack.callback(_NOTES.delete, credentials.launch)


def find_order_key(run: str, launch: str) -> bytes:
    if token := given_token():
        return order_key(Credentials(run, token, launch))
    if key := _NOTES.get(launch):
        return key
    raise Refused(
        "Set UNBROKEN_TOKEN to the run's token. A run that was started without one takes orders only from the user "
        "who started it, with the same home directory."
    )
