"""The run's side of a new host's proof that it has the run's own store, and not a copy of it.

The host creates an empty file with a random name, and the coordinator or a relay says whether it finds that file.
It also connects back, since a firewall may let the host call out and nobody call in.
agent/joining/proof.py is the host's side.
"""

import itertools
import random
import re
from collections.abc import Callable
from contextlib import suppress
from functools import partial

from unbroken.checkpoint.store import Store
from unbroken.checkpoint.store.timeouts import ReadThreads
from unbroken.comm import messages as m
from unbroken.comm.knocking import knock
from unbroken.comm.system import REAL_SYSTEM
from unbroken.errors import UnbrokenError

Answer = Callable[[m.Proof], None]

_NAME = re.compile(r"[0-9a-f]{32}")
_MOST_AWAITED = 4096
_KNOCK_SECONDS = 5.0  # On some networks the first packet to a host takes seconds.


def proof_path(name: str) -> str:
    """In the ledger's folder, which no clean-up removes: a mount may cache that a folder is absent."""
    return f"ledger/proof-{name}"


class ProofReader:
    def __init__(
        self,
        store: Store,
        post: Callable[[Callable[[], None]], None],
        lenders: Callable[[], list[str]] = list,
        ask_worker: Callable[[str, m.StoreRequest], None] = lambda *_: None,
    ) -> None:
        """`post` schedules a call on the process's main thread. `lenders` gives the workers of other hosts."""
        self._store, self._post, self._lenders, self._ask_worker = store, post, lenders, ask_worker
        self._threads = ReadThreads()
        self._numbers = itertools.count(-1, -1)  # `BorrowedStore` has the others.
        self._awaited: dict[int, tuple[str, Answer]] = {}

    def take_request(self, request: m.ProofRequest, answer: Answer) -> None:
        """A host that asks again shows that this one may lack the store, so a worker of another host looks too."""
        if not _NAME.fullmatch(request.name):
            return
        REAL_SYSTEM.start("knock", partial(knock, request.address, _KNOCK_SECONDS))
        self._threads.start(partial(self._read, request.name, answer))
        if not request.repeats:
            return
        answer(m.Proof(request.name, is_found=None))
        if lenders := self._lenders():
            self._awaited[number := next(self._numbers)] = request.name, answer
            self._awaited.pop(number + _MOST_AWAITED, None)
            read = m.StoreRequest(number, "get", proof_path(request.name), (0,))
            self._ask_worker(random.choice(lenders), read)

    def take_reply(self, reply: m.StoreReply) -> None:
        if (awaited := self._awaited.pop(reply.number, None)) and not reply.error:
            name, answer = awaited
            answer(m.Proof(name, is_found=reply.result is not None))

    def _read(self, name: str, answer: Answer) -> None:
        with suppress(UnbrokenError):
            self._post(partial(answer, m.Proof(name, is_found=self._store.get(proof_path(name), 0) is not None)))
