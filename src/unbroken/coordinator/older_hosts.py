"""Tells a host of a version from before the salted keys (binding.py) why it cannot join.

Its handshake with the coordinator would fail, and it would wait in silence. So the claim leads it to a second port,
which has the keys without the salt. That port reads nothing, and answers everything with a refusal.
"""

import threading

import zmq

from unbroken.comm.messages import Refusal
from unbroken.comm.settings import Credentials, Settings
from unbroken.comm.sockets import Keys, Network, encode
from unbroken.errors import Refused

_REFUSAL = Refusal("A later version of Unbroken is training this run. Upgrade this host.")


def listen(settings: Settings, credentials: Credentials) -> str:
    """Returns the address of that port, or "" if there is none.

    Older hosts refuse a later revision by themselves. A range of --ports need have no room for another port.
    """
    if settings.job.revision > 1 or settings.ports:
        return ""
    try:
        router, address = Network(Keys(credentials.token, credentials.run), settings).listen(zmq.ROUTER)
    except Refused:
        return ""

    def refuse() -> None:
        while True:
            router.send_multipart([router.recv_multipart()[0], encode(_REFUSAL)])

    threading.Thread(target=refuse, name="older-hosts", daemon=True).start()
    return address
